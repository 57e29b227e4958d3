# verl trained on past a replica that was cut off

**Found by** an independent tester of the clients (a model).

**How it showed.** With `max_behind=1` and a replica cut off from the cluster, 20 syncs succeeded while it sampled from step 0.

**Cause.** The driver trusted the follower's readiness, and a follower that hears nothing has missed nothing.

**Fix.** The driver remembers its own last `max_behind + 1` versions, and waits until each replica has one of them.

**Test.** `test_a_driver_counts_its_replicas_lag_itself_and_asks_only_those_that_it_has_now`, in `python/tests/stacks/test_verl.py`.

**Cost.** Training now waits for a replica that is cut off, and raises at its timeout.
