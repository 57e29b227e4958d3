# Raising full stores' budgets stops after the first

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The loop of restarts waited for `status --check`, which failed while the stores that had yet to restart were `FULL`.

## Cause

One check stands both for "all is well" and for "the next node may stop".

## Fix

The guide's loop asks the second question, with `status --check-restart`. That leaves out what no waiting ends and no restart makes worse: a full store, a full catalog and a silent hold.

Leaving `FULL` out of `--check` would hide a stopped trainer from those who monitor with it. Forgetting refusals once any store has restarted fails as soon as the trainer tries again.

## Test

`test_the_check_passes_between_the_restarts` in `python/tests/faults/test_raised_budgets.py`.

## Cost

A loop that was copied with `--check` still stops.
