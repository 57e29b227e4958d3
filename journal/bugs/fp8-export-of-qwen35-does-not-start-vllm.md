# vLLM died on an FP8 export of Qwen3.5

**Fixed.** An independent tester of real model families and engines (a model) found it.

## How it showed

The publish and the export succeeded, and vLLM's `load_weights` raised.

## Cause

`in_proj_a` and `in_proj_b` have a few rows each. Each got a block's scales, but vLLM joins them into one layer that has room for one.

## Fix

`fp8-block` leaves plain a matrix that has fewer rows than a block, or a short last block, and with it the layers that engines join it to. The ranks agree on those, since a rank may have no row of the narrow one. [The decision](../what-is-quantised.md) has the whole rule.

## Test

`test_a_layer_that_fills_no_blocks_stays_plain_with_its_siblings_on_other_ranks`, in `python/tests/torch_sync/test_quantised_families.py`.

## Cost

Three more votes when a `Publisher` opens. A model with no matrix of whole blocks, such as SmolLM2 with its width of 576, is told to use `fp8-channel`.
