# vLLM took a version that lacked a buffer

## Found by

An independent tester of the PyTorch and vLLM adapters (a model), as a lead.

## How it showed

A version without a layer's `layer_scalar` (Gemma 4) or a router's `e_score_correction_bias` (GLM4-MoE) was loaded, and the
engine went on with the old one.

## Cause

The checks of a layerwise reload looked only at parameters that vLLM had moved to the meta device, which it doesn't do with
the router's bias. Those of a direct reload after a dummy start, or under vLLM 0.34, looked only at parameters.

## Fix

Before the model is touched, a version must have each tensor of the engine's checkpoint that is a persistent buffer of the
model, or any kind of bias of a layer that the version has. A layerwise reload also raises if a loader claims a buffer that
was never given its values. vLLM's `ModuleSource` gives only parameters, so the trainer's engine adds the persistent buffers.

As with shapes, only the checkpoint's names tell what is needed. Other names took [a further fix](vllm-misses-a-buffer-under-other-names.md).

## Test

`test_a_version_without_a_buffer_is_refused` and `test_a_module_source_gives_the_buffers_that_a_checkpoint_has`,
in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

A trainer that publishes only `named_parameters()` of such a model is now refused in every mode, even if its buffers never change.
