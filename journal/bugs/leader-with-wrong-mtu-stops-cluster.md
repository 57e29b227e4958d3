# A leader that couldn't send large packets kept its seat

**Found by** an independent tester of conditions in the field (a model).

**How it showed.** The leader's link lost packets over 1,400 bytes. One commit with 2 KB of meta never reached a follower, every later entry
waited behind it, and the check passed.

**Cause.** Leading was proved by heartbeats, which are small.

**Fix.** Every 5 s a leader has each follower echo one full packet. If that fails [16 times](busy-link-deposes-leaders.md) while small echoes pass, the link is bad, and the log
and the status say so. A leader whose good links make no quorum steps down, if the others can make one, and doesn't campaign until its
echoes pass again. [Proving that a leader works](../leading-by-progress.md) has the options.

**Test.** `a_leader_that_loses_large_messages_is_replaced_until_its_link_is_mended`, in `crates/raft/src/sim/seats.rs`.

**Cost.** A new message between voters, and at most 2 kB/s each way on each link. The failover takes 10 to 25 s. If every link between the voters
loses large packets, nobody leads, where small requests used to be answered.
