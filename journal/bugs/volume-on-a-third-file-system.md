# A container's absent disk isn't noticed if its mount point is on a third file system

## Found by

A developer (a model), as the cost of [taking new disks that are bound](new-disk-is-refused.md).

## How it showed

Two stores had volumes on data disks, whose mount points on the host were not on the system's own disk. They started without those disks, and took a commit.
Once they were back on their disks, that version couldn't be read.

## Cause

A container sees the same mount point either way, and has no `/etc/fstab`. A deeper folder on a file system other than the system's looks like a new disk that is bound there.

## Fix

Narrowed. One store on a mount point is harmless: when its disk comes, it is one lost store. So the leader takes a new store whose folder lies deeper
than its predecessor's, or has left a data disk for the system's, and refuses a second while the first one's predecessor is in the catalog. That predecessor is dropped only
when it holds nothing and all stores are up. Without the second condition, retention would soon have emptied it and let the other store in.

Still open: disks that go absent one after the other, with a healthy cluster between, and return together. Each step of that is exactly what a replacement of the disks by bound
folders shows. Also missed are a mount point that is no deeper than the disk's subvolume, and one with an old copy of the store's folder. The files stay below the host's
mount point, and can be copied into `extents/`.

## What else was tried or weighed

These correct operations must pass, and each rules out a stricter test:

| Operation | What the node sees | Rule that would refuse it |
|---|---|---|
| A disk is replaced, and mounted as before | An empty folder | Refuse every empty folder |
| A new claim in Kubernetes, or a reboot that renumbers devices | Another root, or another device | Compare the root or the device |
| A whole disk is replaced by a subvolume or a bound folder | A deeper folder | [Refuse every deeper folder](new-disk-is-refused.md) |
| `/mnt/old/reshard` is replaced by `/mnt/new/apps/reshard` | A root that ends with the earlier one | Refuse those only |
| A claim returns on a host that keeps claims on its system disk | A move from a data disk to the system's | Refuse that move |

The time of birth would tell more, since a mount point is older than the folder on its disk, and a new disk's folder is younger. But the catalog would have to store it, in a new format,
and a runtime makes a volume's missing folder afresh on the mount point.

## Test

`test_two_stores_never_start_together_on_mount_points_on_a_third_file_system`, `test_disks_are_replaced_in_turn_by_deeper_folders_of_new_ones` and the expected failure
`test_a_version_outlasts_disks_that_go_absent_in_turn_and_return_together`, in `python/tests/faults/test_absent_disks.py`.
`a_second_store_in_doubt_is_refused_until_the_first_has_stood_in_a_whole_cluster`, in `crates/proto/tests/proto/restarts.rs`.

## Cost

If two disks are replaced at once, and both by deeper folders, the second store needs another `--dir`. Its error says so.

## How it ended

By a rule: [only an operator makes a folder a member](../formatting.md). `test_stores_wait_on_the_mount_points_of_absent_disks`, in `python/tests/faults/test_late_disks.py`, replaces the tests above.
