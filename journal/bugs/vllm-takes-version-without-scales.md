# vLLM took a version without a layer's scales or bias

## Found by

An independent tester of the clients (a model).

## How it showed

Under layerwise reload, a server of an fp8 checkpoint took a bf16 version and answered garbage. A version without biases
left the old ones beside the new weights.

## Cause

A layer counted as loaded once any of its elements was, and only names that both sides have were compared.

## Fix

A version that has any tensor of a layer must have the scales that the engine's checkpoint has for its weight, and its
bias if the model uses one. That is checked before anything is written, in either mode of reloading.

Asking for every tensor of the checkpoint's layer would refuse good versions, since checkpoints carry zero biases and
scales for caches that a trainer doesn't have. As with [shapes](vllm-loads-a-version-that-does-not-fit.md), an engine
without its checkpoint's files trusts its first version.

## Test

`test_a_version_without_a_layers_bias_or_scale_is_refused`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

None.
