# A full memory store couldn't compact, and versions stayed unsaved

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

A model had `copies=3`, memory durability, sparse steps of 3.5 MiB and a dead bucket. The smallest store, of 16 MiB, filled first. The versions that waited for the bucket yielded, but the store stayed full and logged "can't make room". Version 14 was unsaved after 70 s, and so was the next. With equal stores it showed in one of three runs.

## Cause

A writer's delta must leave room for a base, since a fold builds its base before it frees the chain. Repair's deltas bypass that rule, `make_room_in_memory` in `crates/store/src/compactor/room.rs`. So the store refused the writer, took the same deltas from repair, and could never fold again.

## Fix

A fold in memory that frees more than it takes may exceed `--store-memory` by its base. So it no longer matters what filled the store.
Only one such buffer is out at a time. Until the budget is within its limit again it gives out nothing and keeps no spares, which is how [the disk's overdraft once leaked](../room.md).

| Option | Why not |
|---|---|
| Repair's deltas leave room for a base too | It passed the test, but [a restarted store then never got its deltas back](restarted-memory-store-never-regains-its-deltas.md), which is worse. It was undone. |
| Only a third copy leaves that room | A restarted store would never regain that copy. |
| Whole extents leave it too | It would refuse publishes that fit today. |
| The base is rebuilt in place | Readers and older versions share its bytes. |

## Test

`test_sparse_steps_are_saved_though_the_smallest_of_three_memory_stores_fills` in `python/tests/faults/test_yielding.py`, and `one_buffer_may_exceed_the_budget_and_what_is_freed_repays_that` in `crates/memory/src/buffers.rs`.

## Cost

Such a store has up to one extent more than `--store-memory` until the old chain is freed. A fold on the disk has always had a buffer of that size beside the budget.
