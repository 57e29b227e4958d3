# An older save took a newer one's id

## Found by

An independent tester of the connectors (a model).

## How it showed

With `async_stager=`, the save of step 1 committed after a blocking save of step 2, and moved `last` to itself.

## Cause

A save took its place in the order in the writer's `stage`, which torch doesn't call if there is another stager.

## Fix

Every `async_save` is given a stager of ours that wraps the caller's. It takes the turn, and hands it to the saving
thread inside the staged state. See [Seeing a save begin](../seeing-a-save-begin.md).

## Test

`test_a_save_that_another_stager_is_still_copying_keeps_its_place`, `test_a_copy_that_fails_holds_up_no_later_save` and
the test of torch's saving process, in `python/tests/torch_sync/test_checkpoint_steps.py`.

## Cost

`async_save` now waits for the model's previous save under any stager.
