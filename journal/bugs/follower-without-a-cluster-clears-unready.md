# A follower without a cluster made a stale replica ready

**Found by** an independent tester (a model).

**How it showed.** With the cluster away, a restarted follower made a replica ready that was five versions behind.

**Cause.** A follower that had heard nothing said that no version was stale.

**Fix.** Its word has a third value, unknown. The engine then stays as ready as it is.

**Test.** `test_a_new_follower_without_a_cluster_leaves_a_stale_replica_unready`, in `python/tests/test_replica_readiness.py`.

**Cost.** A replica that turned unready because its follower died also stays so until the cluster answers.
