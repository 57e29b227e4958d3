# A layerwise update of gpt-oss kept the old experts

## Found by

An independent tester of the clients (a model).

## How it showed

Each update succeeded and was listed, while all experts had their first weights.

## Cause

vLLM's loader copies those tensors by itself, into placeholders that a layerwise reload drops. Our check for layers that
got nothing looked only at parameters called `weight`.

## Fix

The check covers every parameter that a loader claims to have loaded, and every kind of weight in a layer that got
nothing. The update raises, and says to reload directly. Giving such layers real memory first would load them, but takes
a second copy of all experts on the device.

A tester of the fix (a model) then got in [a version with only a layer's bias](vllm-layerwise-takes-half-a-layer.md).

## Test

`test_a_layerwise_update_that_vllm_would_lose_in_part_raises`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

Such a server is unready after the refusal, and must be started again with direct reload.
