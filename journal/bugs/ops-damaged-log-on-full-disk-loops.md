# A node with a damaged log on a full disk restarted every 2 s

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `catalog/` was a full disk of its own, with a damaged log. The node started nine times in 20 s, and each start interrupted its store.

**Cause.** It had no room to set the log aside, so it ran without its voter. It then took the log's being readable for the disk's recovery.

**Fix.** With a damaged log, it restarts only once 4 MiB are free.

**Test.** `test_a_node_restarts_for_a_damaged_log_only_once_it_can_set_that_aside`, in `python/tests/faults/test_failed_syncs.py`.

**Cost.** None.
