# A node exited with log lines unwritten

**Found by** an independent tester of the fix for [a blocked log](blocked-log-stops-cluster.md) (a model).

**How it showed.** The reader of a node's standard error was behind for 3 s, just as the node got `SIGTERM`. The node exited, its last lines
never came, and no line counted them as dropped, in two of two runs. Before that fix, they were written once the reader went on.

**Cause.** Log lines wait in a queue, in `crates/cli/src/logs.rs`. A thread waits 0.1 s for the first late line, and none waits
for the next ones. Neither the end of `main` nor the `exec` that restarts a node waited for the queue.

**Fix.** Both wait for the queue, for at most 10 s. A signal during that wait stops a node that would have restarted. The fatal error of a node or of
`up` goes through the queue too: it was written directly, so a log that nobody read kept the failed process from exiting.

**Test.** `python/tests/faults/test_last_lines.py`.

**Cost.** A node whose log nobody reads takes 10 s longer to stop or restart, and still loses those lines.
