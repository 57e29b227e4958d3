# One reset connection ended a group while a follower was silent

**Found by** an independent tester of other testers' leads (a model).

**How it showed.** A follower was paused, and a rank's connections to the leader were reset once. The leader ended the healthy group.

**Cause.** A rank gives a voter 10 s to answer its sign of life, so that it doesn't hang up on a busy leader. After the reset it gave those
10 s to the next voter, the silent one. The leader gives a rank that has hung up 8 s.

**Fix.** After a failure, a long call first finds the leader with a short one, which gives each voter 1.5 s. The rank's 10 s are now 4 s, and
the build asserts that they and two silent voters fit in the leader's 8 s.

**What didn't work.** The short call alone. A reset may reach only the leader, so the rank had used up the 8 s before it knew of any failure.
A longer grace would slow down every real failure.

**Test.** `test_a_reset_connection_ends_no_group_while_a_follower_is_silent` in `python/tests/faults/test_leaders.py`.

**Cost.** One more small request for each rank after a failover, and a keepalive for each waiting rank every second, where it was every two.
