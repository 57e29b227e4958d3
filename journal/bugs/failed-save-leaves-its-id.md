# A failed save's id went to the next save

## Found by

An independent tester (a model) suspected it from reading the code. The test below reproduced it.

## How it showed

`dcp.save(checkpoint_id="best")` raised in a `state_dict()`. The next save, which had no id, moved `best` to itself.

## Cause

torch passes an id through `reset`, and doesn't call that for a save without one. The writer dropped an id only once its
save had met the other ranks.

## Fix

An id that torch passes belongs to the save that was just called. Only the caller's own `reset` waits for the next.

## Test

`test_a_save_that_could_not_gather_its_state_leaves_no_id_behind`, in
`python/tests/torch_sync/test_checkpoint_steps.py`.

## Cost

None.
