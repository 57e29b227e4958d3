# Compaction overdrew the disk budget

## Found by

A checker that sampled the stores' disks under load (a model). It saw this in 3 of 421 samples.

## How it showed

Two stores with `--disk` of 12 MiB took sparse steps of a model of 8 MiB. For a moment, one store's extent files took over 16 MiB. Nothing was lost.

## Cause

A new base must be on the disk before the old chain may go. A store could exceed its budget by that one extent, since
[a store that was full of deltas never compacted](full-of-deltas-never-compacts.md).

## Fix

Every write leaves room within the budget for the largest extent of which the store has a delta, as a delta in memory already did. Only a fold that frees as much
as it takes may use that room, and so may the replacement of a damaged file and a clean stop. A fold waits if a reader still has the last fold's old base.

A store whose `--disk` was lowered, or that an earlier release filled, starts without that room. It may still overdraw until it has made some, since it could
otherwise never free anything again.

The case that showed the bug can't both commit and keep its budget, since 12 MiB don't hold two bases of 8. Its second version now gets `Full`. Rewriting a
base in place would need no room, but a power cut would tear both copies at once.

## Test

`test_a_store_that_compacts_stays_within_its_disk_budget` in `python/tests/faults/test_chains.py`, and `a_store_that_is_started_with_no_headroom_still_compacts`
in `crates/store/src/chain_tests.rs`. Four scenarios had counted on the overdraft, and their budgets grew by exactly one base.

## Cost

Up to one extent of `--disk` holds no versions.
