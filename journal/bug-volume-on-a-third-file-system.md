# A container's absent disk isn't noticed if its mount point is on a third file system

## Found by

A developer (a model), as the cost of [taking new disks that are bound](bug-new-disk-is-refused.md).

## How it showed

Two stores had volumes on data disks, whose mount points on the host were not on the system's own disk. They started without those disks, and took a commit.
Once they were back on their disks, that version couldn't be read.

## Cause

A container sees the same mount point either way, and has no `/etc/fstab`. A deeper folder on a file system other than the system's looks like a new disk that is bound there.

## Fix

Open. Refusing every deeper folder was the earlier rule, and it refused replaced disks. The files stay below the host's mount point, and can be
[copied out](bug-stores-on-empty-mount-points.md).

## Test

The expected failure `test_a_version_outlasts_absent_disks_whose_mount_points_are_on_a_third_file_system`, in `python/tests/faults/test_absent_disks.py`.
