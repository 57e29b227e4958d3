# vLLM's LoRA wrappers hide parameters from some loaders

## Found by

A test of an MTP draft beside `--enable-lora`, with a dense DeepSeek, since a mixture with adapters doesn't start on CPUs.

## How it showed

The first update of the base failed with `KeyError: 'layers.0.mlp.down_proj.weight'`, in the target's loader.

## Cause

A wrapper puts `base_layer` into its parameters' names. vLLM's common loader goes through the wrappers, but DeepSeek's looks each name up in `named_parameters()`.

## Fix

The wrappers are taken out while the model's loader runs, so it finds the model as a cold start does. A mixture with adapters hasn't run.

## Test

The case "slots under other names" in `python/tests/stacks/test_vllm_live.py`.
