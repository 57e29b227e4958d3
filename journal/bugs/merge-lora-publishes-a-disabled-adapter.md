# `merge_lora` published an adapter that the live model didn't use

## Found by

An independent tester of the clients and connectors (a model) saw it once.

## How it showed

After PEFT's `merge_adapter()` and then `disable_adapter_layers()`, the version had the adapter in its weights, while the model answered without it.

The same mistake had a second form. With two active adapters of which one was merged, the version had both, and the model computed with the merged one alone.

## Cause

PEFT takes a disabled adapter out of the weights only in the layer's next forward pass, and adds no adapter to a layer that has one merged. The copy of the layer followed neither rule.

## Fix

The copy does what the forward pass would. The live model still doesn't change.

## Test

`test_an_adapter_that_was_merged_and_then_disabled_is_not_published` and `test_a_merged_layer_is_published_without_the_adapters_that_it_ignores`, in `python/tests/torch_sync/test_lora.py`.

## Cost

None.
