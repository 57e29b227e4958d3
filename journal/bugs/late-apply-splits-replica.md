# A late `apply` split a replica

## Found by

An independent tester of the connectors (a model).

## How it showed

Rank 1 was paused between `stage` and `apply`. Rank 0's `apply` timed out, and its next `stage` counted as the vote for
rank 1's `apply`. Rank 1 took the version and rank 0 didn't, until the trainer published again.

## Cause

A vote didn't say which call it belonged to.

## Fix

It does now, and counts only if all ranks say the same. The rank that is behind raises `Timeout`, and the others vote
again. See [Ranks in the same call](../ranks-in-the-same-call.md). The versions are also compared after the vote in which
ranks catch up, and a rank that asked for a pin doesn't catch up with one that asked for something else.

## Test

`test_a_late_apply_is_not_carried_by_the_others_next_stage` and `test_ranks_that_make_different_calls_are_told_so`, in
`python/tests/torch_sync/test_calls.py`.

## Cost

Some dozens of bytes in each vote.
