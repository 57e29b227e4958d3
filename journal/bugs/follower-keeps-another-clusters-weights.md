# A replica served an earlier cluster's weights as current

**Found by** an independent tester who worked as a user (a model).

**How it showed.** An engine had version 5 of one cluster. With a new cluster and follower, `wait(1)` to `wait(5)` all returned and `/health` gave 200, while all 14 tensors were the old run's.

**Cause.** The engine reported only a number, and the follower compared only numbers.

**Fix.** The engine also reports the version's commit time. A version that this catalog never committed is replaced by the newest, and satisfies no `wait`. The engine connects anew when its follower's cluster changes. See [the design](../ready-on-evidence.md).

**Test.** `test_a_replica_with_another_clusters_version_takes_this_ones`, in `python/tests/test_replica_readiness.py`.

**Cost.** An engine and its follower must be upgraded together.
