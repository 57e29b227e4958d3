# A restarted memory store never gets its deltas back

## Found by

An independent tester of the fixes to room (a model).

## How it showed

Two stores of 64 MiB held 62 MiB of whole extents and a few deltas, with memory durability. One was killed and restarted. Repair never gave it the last deltas, and the other store's crash then lost saved versions.

## Cause

[An earlier fix](repair-fills-a-memory-store-past-compaction.md) had repair's deltas leave room for a base. Whole extents have no such rule in memory, so what a store had held didn't fit again in another order.

## Fix

That fix is undone.

## Test

`test_a_restarted_store_regains_the_deltas_that_its_memory_held` in `python/tests/faults/test_yielding.py`.

## Cost

The earlier bug is open again. It delays acknowledgements, and loses no acknowledged version.
