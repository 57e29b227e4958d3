# Two kinds of line in `/etc/fstab` stopped a node although they were mounted

## Found by

An independent tester of a fix (a model).

## How it showed

A node exited for a disk "that isn't mounted", below a btrfs subvolume that is mounted at its own place by `subvolid=`, and below a folder with a line that only sets propagation.

## Cause

Such mounts look like [a folder that is bound onto itself](fstab-self-bind-refuses-a-node.md), and only `subvol=` and `bind` showed that a line was in place.

## Fix

A `subvolid=` is compared with the mount's own options. A line with the source `none` that sets propagation plans no disk.

## Test

Cases of the unit test of `missing_mount`, in `crates/node/src/folder/mounts.rs`, on made-up tables.

## Cost

It let [another disk's subvolume pass for mounted](subvolid-of-another-disk-passes-for-mounted.md), until that was fixed too.
