# A stand-in keeps a whole run of deltas

## Found by

An independent tester, who followed up [a chain of 76 deltas](../record-check.md#the-alarms).

## How it showed

Of three stores, one holder's syncs took 200 ms, and a trainer published twice a second without waiting. The holder was late for every delta, but filled its gaps soon enough to keep its place.
Its stand-in had 281 deltas after 280 versions, although only the last four or five versions existed. Release 0.6 does the same.

On small disks the stand-ins filled up. A few of 400 syncs then took 2 to 7 s, and the runs were freed. No publish failed, and the last version was exact.
With syncs of 350 ms the stand-in became a holder within 40 versions, and nothing piled up.

## Cause

A store keeps all that a listed extent rests on, whether or not it has the base. A stand-in's delta is listed until its version is saved. While each version has the same stand-in, and the next comes before the last is saved,
the newest delta keeps all the earlier ones. A stand-in never folds them, since it takes a delta without looking at what it has.

If it still has an old chain of that extent, the run joins it, and the chain passes 64 deltas. That is the likely cause of the 76, which wasn't reproduced.

## What such a chain can't harm

This follows from the code. Reads follow [a chain of any length](repair-builds-unreadable-chain.md), and repair asks again where a store's answer ends. Saving reads the holders' chains.
If the stand-in becomes a holder, it folds the chain after the repair, and before any new delta.

## What is left

It is open. The run is freed once all versions are saved, or soon after the stand-in has missed a delta, as when its disk is full.

| Option | What stands against it |
|---|---|
| Free the unlisted deltas that have no base here | A holder that has lost its base needs them for joining. The count of 0 doesn't mark a stand-in's, since repair copies a delta's file as it is. |
| Refuse to stand in after 64 deltas | The writer must then tell this refusal from one that makes it send the extent whole. |
| Replace a holder that is always late | It needs a rule for how long, and moves that store's whole share. |
