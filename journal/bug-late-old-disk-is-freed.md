# A store freed another cluster's files on a disk that came late

**Narrowed, and still open.** **Found by** an independent tester of the latest fixes (a model).

**How it showed.** A disk with an old cluster's extents was mounted on `extents/` of a running store. The store moved its files there, started again, and freed 10 of the 12 old ones.

**Cause.** A store refuses a folder whose files name other clusters alone. The move added its own, after asking only `node.json` whose the disk was.

**Fix.** The move makes the same check first. The node waits until the disk is unmounted or emptied.

**What stays open.** A store that writes a file onto that disk before it has stopped, as it does with versions in memory, still makes the folder pass.
Refusing every folder with any foreign file would close that, but would also stop a store whose own last copies lie among them. That wasn't tried.

**Test.** `test_a_store_keeps_off_a_late_disk_with_another_clusters_files` in `python/tests/faults/test_late_disks.py`. Its case `memory` is expected to fail.

**Cost.** The node serves nothing while it waits.
