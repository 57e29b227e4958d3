# A leader that nobody could connect to kept its seat

**Found by** an independent tester of the core (a model).

**How it showed.** A firewall on the leader's host dropped all packets to its port. No call of any client was answered for as long as that lasted, and there was
no election.

**Cause.** Heartbeats and [echoes](../leading-by-progress.md) travel on connections that the leader opens. Everybody else connects to it.

**Fix.** With each echo, the leader has the follower call it back at its advertised address. If 16 tries all fail, the link counts as bad, as with a wrong MTU.
A leader gives way if the voters behind its bad links can elect another.

**Test.** `test_a_leader_that_nobody_can_connect_to_is_replaced` in `python/tests/faults/test_leaders.py`, and `a_leader_that_nobody_can_call_is_replaced` in
`crates/raft/src/sim/seats.rs`.

**Cost.** A new message between voters, and two small exchanges on each link every 5 s. The failover takes about 20 s.
