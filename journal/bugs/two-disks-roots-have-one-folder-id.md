# The roots of all ext4 disks had one folder id

## Found by

An independent tester of the fixes for exports and folders (a model).

## How it showed

`retire` from one disk to another was refused, and a stale copy on a spare disk passed for the named one.

## Cause

[The id](second-moved-copy-reuses-a-number.md) came from the file handle, which is unique only within a file system. The
tests had used tmpfs.

## Fix

The file system's id is mixed in.

## Test

`test_the_roots_of_two_new_disks_are_different_destinations` in `python/tests/faults/test_late_disks.py`.

## Cost

Where that id changes with the device's number, as on XFS, a reboot in mid-move can force the move to begin again.
