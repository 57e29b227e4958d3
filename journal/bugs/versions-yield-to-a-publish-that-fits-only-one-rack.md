# Unarchived versions yield to a publish that fits only one rack

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

A bucket was dead. One rack had two stores of 24 MiB, and the other had one of 16 MiB. Versions that waited for the bucket were deleted for a publish of 14 MiB, which the small rack can never hold. It committed, but `commit.wait()` timed out. With four ranks and a larger first rack, the commit needed no room, and repair had them deleted.

## Cause

The [trial placement](../yielding-room.md) in `crates/proto/src/leader/fitting.rs` knows hosts, but no racks. Repair asks for the room of one mean extent, not of all that the version lacks.

## Fix

**Open.** Nothing was built. A trial that demands a second rack would refuse a commit that readers get today, so a dead bucket and one small or absent rack would stop the trainer.
For repair, the trial needs the lengths of all lacking extents, which the catalog doesn't have, and the room of every store in the rack.

## Test

`test_due_versions_stay_if_the_publish_could_never_have_a_copy_in_the_other_rack` in `python/tests/faults/test_yielding.py`, an expected failure.

## Cost

None.
