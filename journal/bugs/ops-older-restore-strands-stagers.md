# Stagers refused a restored catalog for good

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A backup from before two forces was restored, with the guide's force. The stagers had seen a later era, and refused the catalog.

## Cause

A force opens the era after the last that its log or any store knows, and the restore took all of those back.

## Fix

As for [a second restore](second-restore-reuses-numbers.md): the guide's restore leaves each node's `seen` files in place, so the force passes every era since the backup.

## Test

Those of a second restore.

## Cost

None.
