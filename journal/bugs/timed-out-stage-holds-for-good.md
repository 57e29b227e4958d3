# A `stage` that had timed out took a hold that never yields

## Found by

An independent tester of the core (a model).

## How it showed

A worker's `stage(after=1, timeout=0.2)` timed out twice. The next version was then held, and a trainer that just fitted its quota was refused. With the worker's host cut off, the hold stayed for good.

## Cause

The work that goes on after a timeout raised the hold's tenure, though no call was there to return it.

## Fix

Only a call that finds the work finished raises the tenure. If it times out during that one round trip, the hold lasts until the next call, or until the work is dropped.

## Test

`test_work_that_no_call_waits_for_has_only_a_lease` in `python/tests/test_polls_and_removals.py`.

## Cost

A poll that is shorter than a round trip to the leader needs one more call for a `Staged` that isn't a lease.
