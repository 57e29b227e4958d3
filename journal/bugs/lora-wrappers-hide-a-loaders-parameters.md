# vLLM's LoRA wrappers hide parameters from some loaders

## Found by

A test of an MTP draft beside `--enable-lora`, with a dense DeepSeek, since a mixture with adapters doesn't start on CPUs.

## How it showed

The first update of the base failed with `KeyError: 'layers.0.mlp.down_proj.weight'`, in the target's loader.

## Cause

A wrapper puts `base_layer` into its parameters' names. vLLM's common loader goes through the wrappers, but DeepSeek's looks each name up in `named_parameters()`.

## Fix

It is open. A load could take the wrappers out while the model's loader runs.

## Test

None.
