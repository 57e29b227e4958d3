# Voters that moved onto their disks took themselves for copies

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** Disks were mounted over a running majority, and the catalog stayed down.

**Cause.** The move copied `log.origin`, which then no longer matched.

**Fix.** Once the originals are deleted, the log is marked as the voter's own, if it was so before.

**Test.** `test_the_only_voter_is_no_copy_once_it_has_moved_onto_its_disk`, in `python/tests/faults/test_absent_disks.py`.

**Cost.** None.
