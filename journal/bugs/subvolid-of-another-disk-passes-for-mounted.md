# An absent btrfs disk counted as mounted if its subvolume had the system disk's id

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Three nodes had been moved onto btrfs data disks, whose lines in `/etc/fstab` had `subvolid=256`. After a boot without those disks they ran on their old folders, and version 2 was acknowledged twice.

## Cause

[An earlier fix](fstab-subvolid-refuses-a-node.md) took any mount at the point with that id for the planned one. But every disk's first subvolume is 256, and the folder that
systemd binds onto itself shows the system disk's. A `subvol=` of the same name had the same gap, and one option that matched overruled another that didn't.

## Fix

A mount that looks like such a bind counts only if it shows a whole subvolume, matches every option that names one, and isn't of another file system than the line's source.
`/sys/fs/btrfs` tells that, also for a file system of several devices. A node that can't see it, or `/dev`, compares the rest.

A line with `none` as both source and type plans no disk, whatever its options. `rshared,nofail` had stopped a node.

## Test

`a_subvolume_is_in_place_only_if_it_is_whole_and_of_the_planned_disk` and the test before it, in `crates/node/src/folder/mounts.rs`, on made-up tables.
The tester's script was run again on real btrfs images, and so were lines by UUID, label, device and image, each with the right disk and another.

## Cost

None.
