# Unarchived versions yield to a publish that fits only one rack

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

A bucket was dead. One rack had two stores of 24 MiB, and the other had one of 16 MiB. Versions that waited for the bucket were deleted for a publish of 14 MiB, which the small rack can never hold. It committed, but `commit.wait()` timed out. With four ranks and a larger first rack, the commit needed no room, and repair had them deleted.

## Cause

The [trial placement](../yielding-room.md) in `crates/proto/src/leader/fitting.rs` knew hosts, but no racks. Repair asked for the room of one mean extent, not of all that the version lacked.

## Fix

A second trial places every copy that an acknowledgement takes: as many as the model asks for, and not all in one rack. It includes the extents that are stored already but lack such a copy. Both trials must succeed before versions that wait for a bucket yield. [Silent leases](full-rack-and-a-silent-lease-stop-the-trainer.md) and [repair of a lost copy](saved-version-keeps-one-copy-beside-due-versions.md) need only the first.

This was first given up for two reasons, and neither held. The catalog does have the extents' lengths, in the layout, which the leader now decodes once. And an absent rack needn't stop the trainer: a store that is away counts as having room.

## Test

`test_due_versions_yield_only_to_a_publish_that_then_fits_in_both_racks` in `python/tests/faults/test_yielding.py`, and `a_delta_needs_room_for_its_third_copy_too` in `crates/proto/tests/proto/room.rs`.

## Cost

On full stores, a publish that one rack is too small for [raises `Full`](full-rack-and-a-dead-bucket-stop-the-trainer.md), where readers used to get it. Repair that lacks room asks every store, not one.
