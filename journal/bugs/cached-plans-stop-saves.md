# One new key stopped all saves under plan caching

## Found by

An independent tester of the connectors (a model).

## How it showed

With `enable_plan_caching=True`, a state that gained one item made that save and all later ones time out.

## Cause

The name of the writers' run travelled in the plans. torch sends a new plan only to ranks whose items changed, so the
others opened under an earlier save's name.

## Fix

The name now comes from the vote in which the ranks agree on the save, and nothing of a save goes into a plan.

## Test

`test_a_new_key_stops_no_save_under_cached_plans`, in `python/tests/torch_sync/test_checkpoint_steps.py`.

## Cost

None.
