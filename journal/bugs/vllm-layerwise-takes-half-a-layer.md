# A layerwise update took a layer's bias without its weight

## Found by

An independent tester of a fix (a model).

## How it showed

A version had a layer's bias and lacked its weight. The update succeeded.

## Cause

[The check](vllm-layerwise-keeps-old-experts.md) asked for weights only in layers that had got nothing.

## Fix

A layer's weight is always needed, and so is each kind of parameter that the checkpoint has, except scales. Buffers have [a check of their own](vllm-takes-version-without-buffers.md).

## Test

`test_a_layerwise_update_that_has_only_a_layers_bias_raises`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

None.
