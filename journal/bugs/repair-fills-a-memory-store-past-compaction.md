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

## Since then

It was worse than this. With two copies and one lost store, repair filled the small store in the same way, and commits stopped in 3 of 4 runs.

It is fixed in 0.7. Both attempts had looked for memory for the new base, and a store also has a disk. **A fold whose base doesn't fit in memory now writes it to the disk,** as a clean stop would. That needs no credit, so no budget is overdrawn,
and repair may still take the last byte, so a restarted store regains all that it held. The base comes back to memory only when two would fit. Otherwise a fold for room could take more memory than it frees.
Repair also folds before it takes a delta or a whole extent, as a writer's delta does. A store whose memory and disk are both full still refuses, and says so.

That alone passed the first test, and failed the case with two copies in both runs. Since [no waiting version yields to a publish](../a-backlog-keeps-its-room.md), the store had 14 of its 16 MiB in live versions, and refused the writer's delta to keep room for a base.
So a delta now keeps that room only if the disk has none, and a store that is out of memory folds onto the disk for any delta that this frees, even one that is shorter than the base.

The first test now passes, and `test_commits_go_on_after_repair_has_filled_a_small_memory_store` has the case with two copies.
