# A fetch changed weights outside its target

## Found by

An independent tester of the fixes (a model). The fix for [dicts that skipped load
hooks](dict-target-skips-load-hooks.md) had caused it.

## How it showed

The target was a `state_dict()` without its frozen keys, and a layer converted its weight on loading. Each fetch
converted the frozen weight again.

## Cause

To run the hooks, the module was given its whole state. We had assumed that loading a module's own state changes
nothing.

## Fix

It is given only the tensors that were filled, as it would be with the module as the target. That also spares a copy of
a frozen base model.

## Test

`test_load_hooks_get_no_tensor_that_was_not_filled`, in `python/tests/torch_sync/test_computing.py`.

## Cost

None.
