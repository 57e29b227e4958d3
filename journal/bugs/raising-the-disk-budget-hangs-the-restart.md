# Raising full stores' budgets stops after the first

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The loop of restarts waited for `status --check`, which failed while the stores that had yet to restart were `FULL`.

## Cause

One check stands both for "all is well" and for "the next node may stop".

## Fix

None yet: this is open. Leaving `FULL` out of the check would hide a stopped trainer from those who monitor with it, so
the two questions need separate answers. Until then, restart all stores at once, since nothing can be published anyway.

## Test

`test_the_check_passes_between_the_restarts` in `python/tests/faults/test_raised_budgets.py`, an expected failure.

## Cost

None yet.
