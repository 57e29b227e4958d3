# A move onto a new disk was tried only once

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** A fresh disk belonged to root. The store failed to move its hidden files, restarted, and could no longer reach them.

**Cause.** The error was only logged.

**Fix.** The node takes back what it has copied, says why, and tries again until it succeeds or is stopped. A file that can't be read is left behind.

**Test.** `test_a_version_in_memory_outlasts_disks_that_take_no_writes_at_first`, in `python/tests/faults/test_absent_disks.py`.

**Cost.** The node serves nothing meanwhile.
