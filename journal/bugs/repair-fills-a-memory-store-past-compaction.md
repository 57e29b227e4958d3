# A full memory store can't compact, and versions stay unsaved

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

A model had `copies=3`, memory durability, sparse steps of 3.5 MiB and a dead bucket. The smallest store, of 16 MiB, filled first. The versions that waited for the bucket yielded, but the store stayed full and logged "can't make room". Version 14 was unsaved after 70 s, and so was the next. With equal stores it showed in one of three runs.

## Cause

A writer's delta must leave room for a base, or the store can never compact again. Repair's deltas bypass that rule, `make_room_in_memory` in `crates/store/src/compactor/room.rs`. So the store refuses the writer, and then takes the same deltas from repair.

## Fix

**Open.** One attempt had `copy_delta` in `crates/store/src/repairer/climb.rs` follow the same rule. That passed the test, but [a restarted store then never got its deltas back](restarted-memory-store-never-regains-its-deltas.md), which is worse, so it was undone.

The rule could apply only to a third copy, but a restarted store would then never regain that. Whole extents would have to leave the same room, so that what a store once held always fits again. Neither was built.

A second attempt let one fold at a time exceed `--store-memory` by its base, if it freed more than that. It passed the test, but [some folds never repaid the credit](fold-that-frees-nothing-leaves-a-store-overdrawn.md), and the store then refused every model. It was undone too.

Even then the test took 150 s. The small store still refused about every other delta, and repair leaves a store alone for 6 s after a refusal, so each of those versions was saved only after 7 s.

## Test

`test_sparse_steps_are_saved_though_the_smallest_of_three_memory_stores_fills` in `python/tests/faults/test_yielding.py`, an expected failure.

## Cost

None.
