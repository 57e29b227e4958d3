# A trainer that was paused in its load saved over its successor

## Found by

An independent tester of the connectors' fixes (a model).

## How it showed

A trainer was paused inside the `dcp.load` with which it resumed, and was replaced. Once it woke, `last` went from step 1001 to 2, and the live trainer's next save got `"launch_replaced"`.

## Cause

[The check of a first save](first-save-of-a-woken-trainer.md) noted the newest version after the load had chosen its own. So the trainer had an old state, and had "seen" its successor.

## Fix

A store notes who has the model once, before it first chooses a version. After that it learns of a trainer only by loading that trainer's state.

A trainer that is paused before it chooses loads its successor's state, and takes over from there as a new trainer would. A load leaves no record, so nothing tells the two apart.

## Test

`test_nor_does_that_of_a_trainer_that_has_only_older_states`, in `python/tests/torch_sync/test_replaced.py`.

## Cost

A failed load and a bare `read_metadata` now count as a look too. Later loads ask the catalog two questions fewer.
