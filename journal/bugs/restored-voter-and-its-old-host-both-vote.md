# One voter ran twice, and one number was acknowledged with two contents

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A voter's backup was started on another host, and then the old host came back. Both ran as that voter. In the next partition each side
had two of three votes, and two trainers were each told that they had committed version 2.

## Cause

Each voter sent to wherever it had last heard an id, so the two sides counted two processes as one voter.

## Fix

[An id counts at one address](../one-id-one-process.md). The old host now exits when it starts. If it was only cut off, no quorum counts
it once its copy has claimed the seat.

## What was tried

Asking the old address is not enough alone, since it is silent in a partition too. The design's file has the options.

## Test

`test_a_node_that_has_moved_keeps_its_id_when_its_old_host_returns` in `python/tests/faults/test_copied_folders.py`. In the voter
simulation, `a_voter_that_was_only_cut_off_counts_no_more_once_its_copy_has_the_seat` and
`a_voter_that_runs_twice_under_random_faults_loses_nothing`.

## Cost

One more round trip at each start of a voter. An election needs a voter to spare if its electors disagree on where one of them is.
