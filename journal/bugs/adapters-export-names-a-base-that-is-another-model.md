# An adapter's export named a base that is another model

## Found by

A model, as a tester of the clients.

## How it showed

A trainer opened its base with fewer layers, or with another `rope_theta`. The export still named the checkpoint, and `AutoPeftModel` loaded another model.

## Cause

The name was kept if the checkpoint had each of the base's tensors. Nothing compared the configs.

## Fix

The checkpoint's config must also equal the base's, by the rule that engines use. The size of the vocabulary is free, since an adapter brings a resized embedding, and so is the number of layers that PEFT has replicated.

## Test

`test_an_adapter_names_no_checkpoint_that_computes_otherwise` in `python/tests/torch_sync/test_same_model.py`.

## Cost

One more small file is read when a publisher opens.
