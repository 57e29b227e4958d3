# A full memory store can't compact, and versions stay unsaved

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

A model had `copies=3`, memory durability, sparse steps of 3.5 MiB and a dead bucket. The smallest store, of 16 MiB, filled first. The versions that waited for the bucket yielded, but the store stayed full and logged "can't make room". Version 14 was unsaved after 70 s, and so was the next. With equal stores it showed in one of three runs.

## Cause

A writer's delta must leave room for a base, or the store can never compact again. Repair's deltas bypassed that rule, `make_room_in_memory` in `crates/store/src/compactor/room.rs`. So the store refused the writer, and then took the same deltas from repair.

## Fix

`copy_delta` in `crates/store/src/repairer/climb.rs` follows the same rule. Hand-overs go through it too.

## Test

`test_sparse_steps_are_saved_though_the_smallest_of_three_memory_stores_fills` in `python/tests/faults/test_yielding.py`.

## Cost

Repair can't use the last extent's worth of a store's memory for deltas.
