# Ranks resumed from different checkpoints

## Found by

An independent tester of the connectors (a model).

## How it showed

Rank 0's load of the newest checkpoint timed out waiting for rank 1. Its fallback to the one before then met rank 1's
first load, and both succeeded.

## Cause

The ranks met for a load without saying which.

## Fix

Loads have a ledger, as saves do. Ranks that ask for different checkpoints are refused if they have missed different
numbers of loads. Refusing all different requests would have been simpler, but ranks may ask for different versions on
purpose, as with torch's files, and a test says so.

## Test

`test_a_fallback_is_not_joined_to_a_late_ranks_first_choice`, in `python/tests/torch_sync/test_checkpoint_steps.py`.

## Cost

None: the ranks met before each load already.
