# vLLM took a quantised trainer's weights without their scales

## Found by

An independent tester of the PyTorch and vLLM fixes (a model).

## How it showed

A trainer's layers had int8 weights, and their scales as buffers. The send to an unquantised server succeeded, and that computed with the bare integers.

## Cause

[An earlier fix](vllm-module-source-sends-trainers-buffers.md) skips every buffer that the loader doesn't know, as if it were a counter.

## Fix

A buffer beside a weight is not skipped if that weight is no float of 16 bits or more, or if the buffer's name speaks of a weight, scale, zero or mask.
The loader then refuses it, as it does an unknown parameter.

Nothing but its name tells whether a buffer beside a plain weight changes what the layer computes, so one with another name is still skipped.

## Test

`test_a_buffer_that_decodes_a_weight_is_not_left_out`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

A statistic with such a name in a layer that has a weight, such as `input_scale`, is refused. Register it with `persistent=False`.
