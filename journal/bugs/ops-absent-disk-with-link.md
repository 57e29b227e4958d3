# Stores ran on the mount point of an absent disk that had their link

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Two stores had `--dir` on a disk that `/etc/fstab` didn't list, and `extents/` there was a link to another disk. They booted without the first, and acknowledged a pinned version. After the next boot it read as lost.

**Cause.** The catalog [compares how a store's folder is mounted](stores-on-empty-mount-points.md) only if its path is the same, and took the real path. Without the link, that was another.

**Fix.** A store whose `--dir` is on a disk other than the system's names its files by the path of `extents/` itself, and gives the mount that they really are on.
[Two layouts stay open](ops-link-on-a-third-file-system.md).

| Other option | Why not |
|---|---|
| Always name the folder as it was given | That was my first fix. It [kept a sound store out](ops-lost-link-keeps-a-store-out.md), and [missed another spelling](ops-other-spelling-hides-an-absent-disk.md). |
| Report the link's disk in place of the files' | That misses a first disk that is mounted over the files. |
| Report both | It needs a new format of the catalog. |

**Test.** `test_a_store_refuses_the_mount_point_of_a_disk_that_had_its_link`, in `python/tests/faults/test_absent_disks.py`.

**Cost.** None.
