# A saved step that was retried after an epoch's turn raised `Conflict`

## Found by

An independent tester of writer groups (a model), by reading the code.

## How it showed

A rank that hasn't heard of the commit of an epoch's first step, and retries it while the others are further on, was told that the step was skipped. The docs say that it gets the version.

## Cause

The leader withheld the version from any rank whose [trail](failures-in-a-row-mix-epochs.md#third-fix) had a fall, since the newest version might have that step from the epoch before.

## Fix

The trail names the publish in which its step last fell. A version from that publish, or a later one, is of the same epoch. The docs now also say that only the newest version counts.

## Test

`a_rank_that_is_behind_gets_the_number_of_its_step_only_if_that_was_saved_in_this_epoch` in `crates/proto/tests/proto/reopening.rs`. It drives the leader. No test shows it on a cluster.

## Cost

None.
