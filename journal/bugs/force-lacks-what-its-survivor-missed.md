# A force lacks the commits, pins and holds that its survivor never got

## Found by

The documents admitted it.

## How it showed

One of three voters was stopped, a pinned version was acknowledged, and the other two were lost. After the force the model was gone.

## Cause

An entry is acknowledged once most voters have it, and all of those are lost.

## Fix

None is possible. What the survivor has logged is [parked](../parked-commits.md) or [kept](force-drops-holds-and-moved-pins-in-doubt.md). For the rest, these were weighed:

| Option | Why not |
|---|---|
| Acknowledge only what every voter has | One voter's loss would stop the cluster. |
| Rebuild commits from the stores' files | Those have no layout, number or pins, and don't show whether their publish committed. |
| Have stores keep the log too | That makes them voters. |

## Test

The expected failure `test_a_force_keeps_a_commit_that_its_survivor_never_got`.

## Cost

None.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
