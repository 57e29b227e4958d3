# Healthy ranks timed out after torchrun restarted them

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

A rank was killed while it waited for the others. After the restart the count of arrivals was complete one rank early,
and the last rank waited alone.

## Cause

torchrun keeps its store across restarts, with the dead rank's arrival in it.

## Fix

Every rank starts a new count when it first comes. [Absent ranks](../absent-ranks.md#a-store-that-outlives-the-job) has the
options that don't work.

## Test

`test_arrivals_from_before_a_restart_count_for_nothing`, in `python/tests/torch_sync/test_surroundings.py`.

## Cost

A thread and a second connection to the store, during a group's first collective.
