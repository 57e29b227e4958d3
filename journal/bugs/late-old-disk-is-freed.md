# A store freed another cluster's files on a disk that came late

**Found by** an independent tester of the latest fixes (a model).

**How it showed.** A disk with an old cluster's extents was mounted on `extents/` of a running store. The store moved its files there, started again, and freed 10 of the 12 old ones.

**Cause.** A store refuses a folder whose files name other clusters alone. The move added its own, after asking only `node.json` whose the disk was.

**Fix.** The move makes the same check first. The node waits until the disk is unmounted or emptied.

That was not enough. A store that wrote a file onto the disk before it had stopped, as it does with versions in memory, still made the folder pass.
So a store now opens the folder before it creates a file there. If that is no longer the one that it started on, and has another cluster's files, the file goes into the hidden folder, with its others.

**What else was weighed.** Refusing every folder with any foreign file would stop a store whose own last copies lie among them. Always writing into the first folder would lose the versions in memory when that was deleted.

**Test.** `test_a_store_keeps_off_a_late_disk_with_another_clusters_files` in `python/tests/faults/test_late_disks.py`.

**Cost.** The node serves nothing while it waits. Each new extent file takes four more system calls.
