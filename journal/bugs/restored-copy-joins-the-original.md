# A backup that was tried on spare hosts merged with the real cluster

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Three nodes' folders were copied and started on spare hosts, with a URL that listed only those. Each pair of twins took its seat and
its store's address from the other many times a second. Once the copies were deleted, 38 of 90 acknowledged versions were lost or
wrong.

## Cause

An id was believed at any address. Every Raft message and every status reply moved it for the receiver, and every heartbeat moved a
store.

## Fix

[An id counts at one address](../one-id-one-process.md). A voter that finds another process at its listed address exits with `Conflict`,
and so does a store whose heartbeat the leader refuses for the same reason. Copies that have formed a cluster out of reach are not
followed when they come into reach, and they stop once a real store tells them of commits that they lack. The guide now says how to
take a backup, and how to try one in a network namespace.

## Test

`test_copies_of_running_voters_are_refused` in `python/tests/faults/test_copied_folders.py`. In the voter simulation,
`copies_of_running_voters_stop_and_disturb_nothing` and `copies_that_have_run_apart_disturb_nothing_when_they_come_within_reach`. The
recipe `a_backup_is_tried_then_a_disk` runs the guide's commands.

## Cost

A node at a new address waits up to 2 s for its old one to answer. Raft's messages changed. A copy that starts while its original is
down can't be told from a move, and takes its place. That is one node with an old disk, which loses nothing.
