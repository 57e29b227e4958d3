# One failure mixed two epochs, if a short one followed a longer one

## Found by

An independent tester of the clients (a model).

## How it showed

`step` began again in each epoch, and an epoch of two steps followed one of ten. One publish failed on rank 0, and a version then had one rank's training step 11 and the other's 13.

## Cause

The rank that was ahead gave 9, 0, 1 and 0, but didn't note the 1, since that call raised the other's failure. It saw one fall, took the other's 1 for a step of its own epoch, and skipped to it.

## Fix

A rank notes the step of every call, and the leader [compares the ranks' falls](failures-in-a-row-mix-epochs.md#third-fix). The rank that is really behind skips.

## Test

The cases with epochs of 10 and 2 steps of `test_short_epochs_pair_no_steps_when_only_one_rank_waits` in `python/tests/test_recovery.py`, and the search in `crates/proto/tests/proto/trails.rs`.

## Cost

See the fix. An epoch of a single step can still mix.
