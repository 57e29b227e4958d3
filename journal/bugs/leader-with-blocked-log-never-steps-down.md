# A leader with a blocked log couldn't step down

**Found by** an independent tester of the catalog (a model).

**How it showed.** The leader's standard error was full, and it was paused for one election. It went on answering as the leader, and a held
version was deleted.

**Cause.** It logged "the leadership has changed" before it changed it, and that write never returned.

**Fix.** The state changes first, and [logging no longer blocks](blocked-log-stops-cluster.md).

**Test.** `test_a_leader_whose_log_nobody_reads_serves_and_steps_down` in `python/tests/faults/test_leaders.py`.

**Cost.** None.
