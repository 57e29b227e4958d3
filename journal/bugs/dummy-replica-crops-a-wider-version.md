# A replica without a checkpoint cropped a wider version

**Fixed.** An independent tester of the guides' recipes (a model) found it.

## How it showed

After a dummy start, MLPs of 1,024 were cut to the engine's 512 and served. The replica then refused every version that did fit.

## Cause

With no checkpoint to compare with, the first version was trusted, and its shapes were adopted.

## Fix

The shapes and fused parts come from the engine's own config, by a model on the meta device. A tensor that this doesn't name must be read to its end by the last rank. [The decision](../what-fits-an-engine.md) has the options.

## Test

`test_an_engine_without_a_checkpoint_trusts_no_versions_shapes` and `test_nor_does_it_trust_experts_or_fused_parts`, in `python/tests/stacks/test_vllm_fit.py`.

## Cost

Each worker of such an engine makes one model on the meta device, before its first load.
