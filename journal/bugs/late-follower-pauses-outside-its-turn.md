# A late follower paused its replica outside its turn

**Found by** an independent tester of the documented limits (a model).

**How it showed.** A follower was stopped as its turn came, and woken after the turn had passed on. Two replicas then paused at once under `--max-paused 1`.

**Cause.** The follower never checked its turn again, and the leader believes a claim of one.

**Fix.** A turn ends 10 s after the report that won it was sent. A follower asks anew for one that may have run out, and the engine refuses a load that reaches it later. See [the design](../ready-on-evidence.md).

**Test.** `test_an_engine_refuses_a_load_that_reaches_it_after_its_turn`, in `python/tests/test_replica_readiness.py`.

**Cost.** A follower whose report takes over 5 s goes to the back of the queue.
