# Stores ran on the mount point of an absent disk that had their link

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Two stores had `--dir` on a disk that `/etc/fstab` didn't list, and `extents/` there was a link to another disk. They booted without the first, and acknowledged a pinned version. After the next boot it read as lost.

**Cause.** The catalog [compares how a store's folder is mounted](bug-stores-on-empty-mount-points.md) only if its path is the same, and took the real path. Without the link, that was another.

**Fix.** A store names its folder as it was given, and the mount as it really is. That covers a `--dir` that is a link too.
I first meant to report the link's disk in place of the files'. That would have missed the absence of the other disk, and reporting both needs a new format.

**Test.** `test_a_store_refuses_the_mount_point_of_a_disk_that_had_its_link`, in `python/tests/faults/test_absent_disks.py`.

**Cost.** A store whose link is turned from a disk to the file system below is refused until it gets another `--dir`, as one without a link was.
