# Reopening drove ranks a whole epoch apart

## Found by

An independent tester of [the first fix](repeating-steps-mix-after-a-failure.md) (a model).

## How it showed

`step` began again every 2 to 5 steps, and only rank 0 waited for its commits. After one failed publish, later versions paired two epochs. Two of those cases had been right before that fix.

## Cause

I had assumed that a refusal to skip moves all ranks on by the same number of steps. A rank that waits hears of it at once, and the others a publish later. So each refusal widened the gap, until it was a whole epoch and the steps were equal.

## Fix

A rank that has refused counts its reopenings, and the different steps in its longest epoch. Before the gap can reach that length, its publishes raise `InvalidArgument`, and say to count steps across epochs. No right answer is left then: nothing but the step says where a rank is.

| Option | Why not |
|---|---|
| End the run at the first refusal | Jobs with long epochs recover, and would no longer. |
| Tell the leader which step a rank has passed, so that the other skips | In short epochs both have passed each other's. |
| Count each rank's calls | One that fails for a bad argument never shows its step, and retries look like progress. |

## Test

`test_short_epochs_pair_no_steps_when_only_one_rank_waits` in `python/tests/test_recovery.py`, whose five cases mixed before. The first fix's test had an epoch of four steps, which is now refused, and has ten, as in the first find.

## Cost

In the tester's 21 cases, six with epochs of 2 to 5 steps now end with that error, and none mixes. A job that began just before the turn of an epoch may be judged by its short first one.
