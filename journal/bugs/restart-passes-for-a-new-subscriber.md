# A subscriber that a late rank makes anew can pass for another

Open.

## Found by

The developer who fixed [a rank that stayed a call behind](late-rank-stays-a-call-behind.md) (a model).

## How it showed

A rank is a call behind, because its late `fetch` passed for the others' next. It alone then makes its subscriber anew,
while the others go on to a second subscriber of the same model and name. The two vote together, and both calls succeed.
Each target then has two versions across the replica.

It is caught if the second subscriber has voted before, and the late rank closed its first.

## Cause

The votes are those of a correct program, in which the others retried and all ranks then made a second subscriber. Each
rank has made two, and calls the newer.

## What was weighed

Neither was run.

| Option | Why not |
|---|---|
| Have the late rank give up a call at every new subscriber | The correct program would get a `Timeout` on some ranks, and one that goes on after it would fall out of step. |
| Compare the targets | Pipeline stages have different ones, and two subscribers may have the same keys. |

Subscribers with different `name`s are refused.

## Test

`test_a_restart_of_a_rank_that_is_behind_is_no_new_subscriber` in `python/tests/torch_sync/test_calls_after_lateness.py`
is expected to fail.

## Cost

None.

## How it ended

[Votes pair by name](../private-votes.md), and a model's further subscribers on a group must have one. The test now asserts that the late rank raises `Timeout` and catches up.
