# A state dict was loaded into another model that shared a layer

## Found by

An independent tester of a fix (a model), before any release had the bug.

## How it showed

Two models of one class shared a frozen layer. With one's `state_dict()` as the target, the other was loaded.

## Cause

A dict has no reference to its module. [The search](kept-state-dict-gets-old-values.md) took the first module with the same paths and any of the dict's memory.

## Fix

It takes the one with most of that memory. If two have as much, and there is code for loading to run, the call is refused and says to pass the module.

## Test

`test_a_model_that_shares_a_layer_with_the_target_is_left_alone`, in `python/tests/torch_sync/test_computing.py`.

## Cost

Such a tie is refused.
