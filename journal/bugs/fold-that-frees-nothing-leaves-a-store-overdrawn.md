# A store stayed above its memory budget, and refused every model

## Found by

An independent tester of the fixes to the core (a model).

## How it showed

Two stores were within one extent of their 64 MiB, and a memory model published a sparse step. They had been restarted before, or the model had been reverted while the version that it left was pinned.
Both stayed at 65 MiB, and 30 s later a publish of 4 KiB to another model's disk got `Full`.

## Cause

[An attempt at another bug](repair-fills-a-memory-store-past-compaction.md) let a fold overdraw the budget if it freed more than it took. But `Fold::freed_bytes` also counts a base that is on the disk, and one that another branch rests on. Neither frees memory, and an overdrawn budget gave out nothing.

## Fix

That attempt is undone.

Credit could go only to folds whose sources are in memory and bear no other listed state. But that is judged before the fold, and a reader, a hold or a new delta can take the old chain up while it runs. So no such rule makes sure of the repayment, and none was built.

## Test

`test_a_fold_that_frees_no_memory_leaves_the_store_within_its_budget` in `python/tests/faults/test_yielding.py`.

## Cost

The earlier bug is open again. It delays one model's acknowledgements, and loses no acknowledged version.
