# `merge_lora` raised a bare `KeyError`

## Found by

An independent tester of the clients of release 0.4.0 (a model).

## How it showed

It did so under FSDP1 with `use_orig_params=False`, and for `lora_bias=True` on a layer without a bias.

## Cause

The layer's keys were looked up in a state dict that didn't have them.

## Fix

The constructor refuses such a layer, and says what it needs. Leaving the keys out would have let PEFT's merge write to
the live model.

## Test

`test_a_layer_whose_tensors_the_state_dict_lacks_is_refused`, in `python/tests/torch_sync/test_lora.py`.

## Cost

None.
