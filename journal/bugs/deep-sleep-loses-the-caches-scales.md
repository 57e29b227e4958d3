# A deep sleep loses the scales of vLLM's KV cache

## Found by

A walk through sleeps, rollbacks and frozen parts, which compared a model in NVFP4 with a cold start after each step.

## How it showed

After a sleep of level 2 and an update, each attention layer's `_k_scale` and `_v_scale` were zero. An engine with a KV cache in FP8 would have answered wrongly under the version's label. `reset_weights` did the same.

## Cause

With `compressed-tensors`, which `fp8-channel` and the formats of four bits use, those scales are parameters. The sleep discards them, no version has them, and each reload copies them into the buffers that the kernels read.

## Fix

A rank copies the scales of the target and of its MTP draft to host memory before such a sleep or a reset, and writes them back afterwards. A dummy start already did that.

## Test

`test_the_scales_of_the_kv_cache_outlast_a_loss_of_the_weights`. Its sleep is a stand-in that zeroes the parameters, since a real one needs a GPU.
