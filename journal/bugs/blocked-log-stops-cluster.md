# One unread log stopped the whole cluster

**Found by** an independent tester of conditions in the field (a model).

**How it showed.** Nobody read the leader's standard error. After two warnings no call was answered on any host, and no election came.

**Cause.** Lines were written with blocking calls, by the two threads that serve the catalog. Raft has threads of its own, and went on
sending heartbeats.

**Fix.** One thread writes the log, from a queue of 4 MiB. Past that, lines are dropped and counted. A caller waits up to 0.1 s for its
line, so that a crash doesn't lose the line that explains it. Once one is late, nobody waits until the queue is empty again.

**What didn't work.** `O_NONBLOCK` would change the pipe for every process that shares it. A queue that never waits, as in
`tracing-appender`, loses the last lines before a kill or an abort.

**Test.** `test_a_leader_whose_log_nobody_reads_serves_and_steps_down` in `python/tests/faults/test_leaders.py`, and the unit test in
`crates/cli/src/logs.rs`.

**Cost.** Lines are lost while the log isn't read.
