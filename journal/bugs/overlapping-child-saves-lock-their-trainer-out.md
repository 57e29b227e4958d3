# Overlapping saves in children locked their trainer out

## Found by

An independent tester of the trainers' and engines' fixes (a model).

## How it showed

A lone trainer's first two saves overlapped in a pool's children. In 3 of 30 runs, every later save got `"launch_replaced"`.

## Cause

Each child drew a first launch. The leader admitted both, since it judged the second before the first one's entry was applied. The child that had lost the model could then be the last to write its launch into the memory that the trainer's processes share.

## Fix

The leader also counts the trainers whose entries it has proposed, so only one of the children opens. A trainer that never looked may take the model from anybody, its own child too. So a child also leaves the shared launch alone if the catalog says that this has the model.

One of two overlapping saves may still fail, since a model has one writer group at a time.

## Test

[Claims](../claim-then-load.md) have replaced this fix and its tests. Children now carry one token, so neither can lock the other out.

## Cost

One more question to the catalog, in a save that finds another launch in the shared memory.
