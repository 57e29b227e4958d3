# A leader that couldn't receive large packets ended live holds

**Found by** an independent tester of conditions in the field (a model).

**How it showed.** A node renewed 200 holds in one message, which never reached the leader. The followers' small answers did, so it kept its
seat, and deleted the version after 30 s.

**Cause.** Nothing showed a leader that it couldn't receive. It could even commit, since entries go out and only short answers come back.

**Fix.** The [echo](leader-with-wrong-mtu-stops-cluster.md) is large in both directions, so this leader steps down too. Silence no
longer ends a hold, either.

**What didn't work.** Splitting renewals into small messages would have mended one request. Openings, receipts and inventories are large
too.

**Test.** `test_a_leader_that_large_packets_do_not_reach_is_replaced` in `python/tests/faults/test_leaders.py`.

**Cost.** That of the echo.
