# A move onto a new disk dropped the versions in memory

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** Disks were mounted over two running stores, and a version with memory durability was gone.

**Cause.** The stores saved their memory before the new disks had `extents/`.

**Fix.** They save it again after the move.

**Test.** `test_a_version_in_memory_outlasts_disks_that_take_no_writes_at_first`, in `python/tests/faults/test_absent_disks.py`.

**Cost.** None.
