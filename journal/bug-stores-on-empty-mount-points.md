# Stores on empty mount points took commits

## Found by

An independent tester who followed up other testers' leads (a model).

## How it showed

Stores started before their disks were mounted, joined under new ids, and took commits. Once the real disks were back,
those versions couldn't be read.

## Cause

An empty mount point looks like a new disk, on which a node must join by itself.

## Fix

Partly fixed. A node refuses a new folder that lies at or below a mount point of `/etc/fstab` on which nothing is
mounted. The systemd unit already waits for the mounts below its state folder, and Kubernetes mounts volumes first.

It is still open for a disk that a script or a person mounts after the node has taken commits, on both holders. The
files are then hidden below the mounts and not lost: copy them into `extents/`, and restart.

## What else was tried or weighed

A node could refuse every empty folder unless it is told that the disk is new. A replaced disk would then no longer heal
by itself, which the guide promises. The leader can't tell either: it sees the same new id at the same address in both
cases.

The first check missed a line without options, a path through a symbolic link, and a disk for `extents/` alone. A tester
found those, and they are covered now.

## Test

`test_a_new_node_refuses_a_mount_point_whose_disk_is_planned_and_absent`, and the expected failure
`test_a_version_outlasts_disks_that_are_mounted_after_its_commit`, in `python/tests/faults/test_absent_disks.py`.

## Cost

A stale line in `/etc/fstab` keeps a new node from starting below it. The error says so.
