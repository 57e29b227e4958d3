# A stop during a restart waited twice for the log

**Found by** an independent tester (a model), as a lead.

**How it showed.** A node whose standard error nobody read got `SIGTERM` while it was restarting. It took 16.7 s to exit, where the docs say 10 s.

**Cause.** It waited for its last lines before the restart, and again before the exit.

**Fix.** Both waits share one deadline.

**Test.** `test_a_node_that_is_stopped_while_it_restarts_waits_for_its_log_only_once`, in `python/tests/faults/test_last_lines.py`.
It first allowed 17 s of wall time, which a busy machine could use up. Now the node's monotonic clock gets the time for one wait, and then crawls.

**Cost.** None.
