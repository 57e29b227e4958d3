# The move onto a late disk left files hidden

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A disk was mounted over running nodes, which should [move their files onto it](stores-on-empty-mount-points.md). After the next restart, a pinned version or the whole catalog was gone.

| Layout | Cause | Fix |
|---|---|---|
| `extents/` or `catalog/` had a disk of its own | The move emptied that disk, which was on top again after a reboot. | Files whose mount is covered from further up stay, and the node waits for that mount. A new process refuses the empty mount point, now also of `catalog/`. The mount table lists covered mounts too, and those no longer count. |
| `--dir` was relative | It led through the hidden working folder, so the node noticed nothing. | It is made absolute at each start. |
| The disk had an empty `catalog/` | That passed for another node's. | Only a log does. |
| `--dir` was a link | The link led nowhere, and undoing the failed copy deleted it. | The files go to the path that it had led to. |

Reading for the same mistake showed three more: the whole folder on a covered disk, a disk that comes over `catalog/` alone, and a voter without a store, which moved nothing. They are fixed too.

**What else was weighed.** The node could copy a covered disk's files and leave the originals. After a reboot that disk would hide every commit since, and bring an old log back.

**Test.** `python/tests/faults/test_late_disks.py`, and `a_mount_that_a_later_one_covers_is_not_a_folders` in `crates/node/src/folder/mounts.rs`.

**Cost.** A node whose own disk is covered serves nothing until that is mounted again. A voter that gives up the disk of its `catalog/` must bring the files along, or take another `--dir`.
`node.json` has one more optional field, `catalog_disk`, which earlier releases ignore.
