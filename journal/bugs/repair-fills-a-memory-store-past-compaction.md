# A full memory store can't compact, and versions stay unsaved

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

A model had `copies=3`, memory durability, sparse steps of 3.5 MiB and a dead bucket. The smallest store, of 16 MiB, filled first. The versions that waited for the bucket yielded, but the store stayed full and logged "can't make room". Version 14 was unsaved after 70 s, and so was the next. With equal stores it showed in one of three runs.

## Cause

Not confirmed. Repair's deltas seem to bypass `make_room_in_memory` in `crates/store/src/compactor/room.rs`, and so take the room that compaction needs. The store's forecast supposes that compaction succeeds.

## Fix

**Open.** Nothing has been tried.

## Test

`test_sparse_steps_are_saved_though_the_smallest_of_three_memory_stores_fills` in `python/tests/faults/test_yielding.py`, an expected failure.

## Cost

None.
