# Planning left a serving model with an uninitialised bias

## Found by

An independent tester of the clients (a model).

## How it showed

For Phi, whose head has a bias, staging alone made the server answer garbage while it was called ready. Every update then
failed.

## Cause

vLLM's back end for transformers registers a new bias whenever it loads one, and planning runs the loader on the live
model. Taking the plan's reload back restored each tensor, but not which tensors the modules have.

## Fix

That is restored too. And a head that has a bias keeps it, so that loaders write into the tensor that the model uses.

## Test

`test_a_heads_bias_is_left_alone_by_planning_and_loaded_by_each_update`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

None.
