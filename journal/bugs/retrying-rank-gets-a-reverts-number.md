# A rank that retried a step was given a revert's number

## Found by

An independent tester of the core (a model), from reading. It was shown on the leader's code, and not on a cluster.

## How it showed

Step 10 was version 1, and an operator reverted to it. A rank that reopened at step 10 was told that it had been saved as version 2, where the other ranks had got 1.

## Cause

The leader took the newest version with that step for the rank's publish, and a revert has the step of its original.

## Fix

It passes over reverts.

## Test

`a_rank_that_is_behind_gets_the_number_of_its_publish_and_not_of_a_revert`, in `crates/proto/tests`.

## Cost

If only the revert is left, the rank is told that its step was skipped, as for any step whose version is gone.
