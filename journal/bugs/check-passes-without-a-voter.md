# A voter that ran no Raft was called up

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One of three voters was started again without `--voter`. The check passed, so the rolling restart went on to the next
voter, and the catalog stopped.

**Cause.** A voter's state was that of its node's heartbeats. Raft was asked only whether the voter was over 100 entries behind, which on a
quiet cluster takes hours.

**Fix.** The node's answer to the leader says whether it runs a voter. The leader also names a voter that hasn't answered Raft for 4 s, one
that has lacked the same entry for 4 s, as with a hung disk, and one that [large packets don't
reach](leader-with-wrong-mtu-stops-cluster.md). Raft's view alone would have let the check pass for 4 s after the restart.

**Test.** `test_it_fails_while_a_voter_runs_without_its_raft` in `python/tests/faults/test_check.py`, and
`the_leader_names_a_voter_that_runs_no_raft_or_whose_disk_hangs` in the voter simulation.

**Cost.** The check fails while a voter's disk takes over 4 s to sync. A disk that hangs shows only from the next entry on.
