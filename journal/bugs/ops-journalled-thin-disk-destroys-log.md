# On ext4 with `data=journal`, voters built on stranded pages and lost their logs

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Three voters' thin pools filled and got room again. After a clean stop and a new mount, two or all three logs were damaged, in four runs of four.

**Cause.** A voter finds [stranded pages](thin-disk-reopen-destroys-the-log.md) by comparing the cache with the disk, and [had begun to read the disk directly](thin-full-restart-keeps-the-store-down.md).
With `data=journal`, ext4 takes `O_DIRECT` and reads the cache, which was so compared with itself.

**Fix.** Direct reads are used only if `statx` gives an alignment for them. Otherwise the pages are dropped from the cache and read again.

**Test.** The case `journal` of `test_a_voter_builds_on_nothing_that_a_failed_sync_left_in_the_cache`, in `python/tests/faults/test_failed_syncs.py`.

**Cost.** Linux before 6.1 and some file systems give no alignment. A voter that is killed there in mid-comparison can get EIO until its disk is mounted again.
