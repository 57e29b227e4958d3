# Stores on empty mount points took commits

## Found by

An independent tester who followed up other testers' leads (a model).

## How it showed

Stores started before their disks were mounted, joined under new ids, and took commits. Once the real disks were back,
those versions couldn't be read.

## Cause

An empty mount point looks like a new disk, on which a node must join by itself.

## Fix

| Case | What happens |
|---|---|
| `/etc/fstab` plans a disk there | The node refuses to start. A folder that is only bound onto itself doesn't count as that disk. |
| The store at this address had a disk there | The catalog knows how each store's folder is mounted. The leader refuses that store, or a new one at its address, with the same folder on a higher mount point, or deeper on the system's own disk, which also shows through a container's bind mount. A replaced disk is mounted as the old one was, and heals by itself. |
| Only `extents/` had a disk | The id stays the same, so `node.json` remembers the mount, and the node refuses to start. |
| The first disk comes while the store runs | The node still has the hidden folder open. It moves its files onto the disk, and starts again. |
| First disks cover two stopped stores | The first joins as after a wipe. The leader refuses a store that is empty, is mounted further down than before, and had a copy whose other holder has come back without it. The error says how to get the files back, and reads wait instead of calling the version lost. |

In that last case the version can't be read until an operator unmounts the disk. Until they stop, such stores see exactly what stores see that are meant to use the root file system, and those must
take commits. Afterwards a node can't look below the mount.

## What else was tried or weighed

A node could refuse every empty folder unless it is told that the disk is new. A replaced disk would then no longer heal
by itself, which the guide promises. I first thought that the leader couldn't tell either, since it sees a new id at the same address in both
cases. That overlooked the mount table. A note outside the disk would do without the catalog, but a service or a container has no other place that lasts.

I first held that the last case had no fix, since the stores see what they would after the loss of both disks. The leader sees more: a lost disk's successor is mounted as that one was.
Looking below the mount was tried with a bind mount that isn't recursive. That shows the files to a process with `CAP_SYS_ADMIN`, but the kernel refuses it in a user namespace of the process's own,
and nodes are meant to run without privileges.

The first check missed a line without options, a path through a symbolic link, and a disk for `extents/` alone. A tester
found those, and they are covered now.

## Test

`test_a_new_node_refuses_a_mount_point_whose_disk_is_planned_and_absent`, `test_a_store_refuses_the_mount_point_of_its_absent_disk_and_takes_a_new_disk`,
`test_a_version_outlasts_disks_that_are_mounted_over_running_stores`, and `test_a_version_outlasts_first_disks_that_are_mounted_over_stopped_stores`, in
`python/tests/faults/test_absent_disks.py`. The rule's cases, bind mounts among them, are in `crates/proto/src/site.rs`.

## Cost

A stale line in `/etc/fstab` keeps a node from starting below it. A store that gives up its disk for good needs its folder renamed and another `--dir`, and so does one that gets a first disk after its last copies are really gone. The errors say so.
