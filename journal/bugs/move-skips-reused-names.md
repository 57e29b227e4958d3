# A move onto an earlier copy of the folder left the newest versions behind

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** The log reported a move, and the kept versions read as lost.

**Cause.** The move skipped the names that the disk had, but a store writes new extents into old files.

**Fix.** An extent file whose name is taken gets another.

**Test.** `test_a_version_outlasts_disks_that_have_other_files_of_the_same_names`, in `python/tests/faults/test_absent_disks.py`.

**Cost.** The disk needs room for both.
