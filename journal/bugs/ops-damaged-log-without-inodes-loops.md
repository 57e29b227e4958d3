# A node with a damaged log restarted every 2 s if its disk had no free inode

**Found by** an independent tester of a fix (a model).

**How it showed.** As in [the bug before it](ops-damaged-log-on-full-disk-loops.md), but with free blocks: ten starts in 20 s.

**Cause.** That fix counted only blocks.

**Fix.** The node also tries to make a folder there, which is what setting the log aside begins with. That covers a quota too.

**Test.** The case with blocks of `test_a_node_restarts_for_a_damaged_log_only_once_it_can_set_that_aside`, in `python/tests/faults/test_failed_syncs.py`.

**Cost.** None.
