# A head that its checkpoint renames was quantised

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

DeepSeek V4's head loaded from an export with a relative error of 455.

## Cause

The list of layers that stay plain was compared only with the checkpoint's name, `head`.

## Fix

The module's name counts too, and so do `get_output_embeddings()` and the model's ties. A preset quantises nothing outside the numbered blocks. [The decision](../what-is-quantised.md) has the whole rule.

## Test

`test_each_familys_export_loads_or_its_publish_is_refused` and `test_a_given_config_spares_stacks_heads_and_weights_that_loading_cuts`, in `python/tests/torch_sync/test_quantised_families.py`.

## Cost

Projectors and poolers stay plain under a preset.
