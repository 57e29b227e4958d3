# A sparse import gets `Full` beside versions that wait for a bucket

## Found by

An independent tester of the fixes to room (a model).

## How it showed

The tester showed it [with a silent lease](sparse-import-gets-full-beside-a-silent-lease.md). With versions that wait for a dead bucket in the lease's place, the import still fails, though its deltas would fit once they had gone.

## Cause

Nobody knows the size of an extent that an import or a restore has yet to read, so it counts as whole.

## Fix

**Open.** Counting only the extents in hand [deleted versions for an import that could never fit](versions-yield-to-a-hopeless-import.md), so the refusal stays. The import would have to read and compare its whole source before it asks, which wasn't built.

## Test

`test_room_is_made_for_an_import_that_fits_only_as_deltas` in `python/tests/faults/test_yielding.py`, whose case with a bucket is an expected failure.

## Cost

None.

## Since then

Since 0.7 this refusal is the rule: [no publish takes the room of a version that waits for a bucket](../a-backlog-keeps-its-room.md), and `plan` counts that room. The expected failure is deleted.
