# A follower's restart made a stale replica ready

**Found by** an independent tester (a model).

**How it showed.** A replica that had missed five moves of its pin turned ready when its follower restarted.

**Cause.** `behind` counted what one process had seen.

**Fix.** The catalog remembers deleted versions and a pin's moves, and the follower counts those. See [the design](../ready-on-evidence.md).

**Test.** `test_versions_that_no_follower_saw_count_as_missed`, in `python/tests/test_replica_readiness.py`.

**Cost.** A new field of the catalog and a new request, at the second feature level.
