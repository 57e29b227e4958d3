# The upgrade's loop hangs on a lost worker's hold

## Found by

An independent tester of the operator's tools (a model).

## How it showed

With one silent hold, the loop of restarts in the guide to upgrades never got past its first host.

## Cause

It waited for `status --check`. [The fix of the other loop](raising-the-disk-budget-hangs-the-restart.md) had missed this one.

## Fix

It waits for `status --check-restart`.

## Test

`test_every_loop_of_restarts_waits_only_for_what_a_restart_could_worsen` in `python/tests/test_docs.py`. The tester's script runs the loop itself.

## Cost

None.
