# A node exits with log lines unwritten (open)

**Found by** an independent tester of the fix for [a blocked log](bug-blocked-log-stops-cluster.md) (a model).

**How it shows.** The reader of a node's standard error was behind for 3 s, just as the node got `SIGTERM`. The node exited, its last lines
never came, and no line counted them as dropped, in two of two runs. Before that fix, they were written once the reader went on.

**Cause.** By reading: log lines wait in a queue, in `crates/cli/src/logs.rs`. A thread waits 0.1 s for the first late line, and none waits
for the next ones. Neither the end of `main` nor the `exec` that restarts a node waits for the queue.

**Fix.** The bug is open, and no fix was tried. Both places would have to wait for the queue to empty. The wait needs a limit of some
seconds, or a log that nobody reads would keep a node from stopping.

**Test.** `test_a_node_that_stops_while_its_log_is_behind_writes_its_last_lines` in `python/tests/faults/test_bad_moments.py` is expected to fail.
