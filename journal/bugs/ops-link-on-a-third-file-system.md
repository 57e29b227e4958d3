# Stores still run on the mount point of an absent disk that had their link, in two layouts

**Found by** an independent tester of a fix (a model).

**How it shows.** As in [the bug that it remains of](ops-absent-disk-with-link.md), a version that two stores acknowledge without that disk reads as lost once it is back. The disk isn't in `/etc/fstab`, and either:

- its mount point is on a partition other than the system's, such as a separate `/var`; or
- the link is `--dir` itself.

**Cause.** The catalog keeps one path and one mount for each store, and a link involves two disks. In the first layout the new mount isn't above the old one. In the second the real paths differ.

**Tried.** Naming the folder as it was given caught the second layout, but caused two other bugs and was undone. Keeping both mounts should mend both layouts. It needs a new format of the catalog, and was not built.

**Test.** The cases `third` and `folder` of `test_a_store_refuses_the_mount_point_of_a_disk_that_had_its_link`, in `python/tests/faults/test_absent_disks.py`, are expected to fail.

## How it ended

By a rule: [only an operator makes a folder a member](../formatting.md). `test_stores_wait_on_the_mount_points_of_absent_disks`, in `python/tests/faults/test_late_disks.py`, replaces the tests above.
