# Going back to a checkpoint twice ended all publishing

## Found by

An independent tester of the clients (a model).

## How it showed

A job with a global `step` had a publish fail and went back to step 40. The next failed too, and it went back to step 30. Every later publish raised `InvalidArgument`, and told it to count steps across epochs.

## Cause

It came with [a guard against mixed epochs](failures-in-a-row-mix-epochs.md). A rank took any two falls of its step for two turns of an epoch, and raised before it asked the leader.

## Fix

That guard is gone. The leader [compares the ranks' steps](failures-in-a-row-mix-epochs.md#third-fix), and sees that all went back together.

## Test

`test_a_trainer_goes_back_to_checkpoints_again_and_again` in `python/tests/test_recovery.py`, and the search in `crates/proto/tests/proto/trails.rs`.

## Cost

None for such a job.
