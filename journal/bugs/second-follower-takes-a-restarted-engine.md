# A second follower took a restarted engine

**Found by** an independent tester of the clients (a model).

**How it showed.** A replica followed a pin, and a second follower without one waited. After the engine's restart, the replica served a version that was never released, and the first follower was locked out.

**Cause.** Only the engine knew which follower was first, and a restart lost that.

**Fix.** A follower remembers that it was refused, and says so. An engine that has no follower then leaves the first one 30 s to call. If the second follower restarts too, nothing remembers their order.

**Test.** `test_a_follower_that_was_second_leaves_a_restarted_engine_to_the_first`, in `python/tests/test_replica_readiness.py`.

**Cost.** If the first follower stopped while the engine was down, the second waits 30 s.
