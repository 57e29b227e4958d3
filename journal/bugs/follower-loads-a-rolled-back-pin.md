# A replica loaded a version after its pin had moved back

**Found by** an independent tester (a model).

**How it showed.** A pin moved to 2 and back to 1 during a slow stage. The replica then loaded 2, and answered with it.

**Cause.** The only check between staging and loading ran with `--max-paused`, ignored the pin, and passed if the catalog didn't answer.

**Fix.** Every follower asks the catalog just before a load. It drops a version that was removed, or that the pin has since left for a lower one. A failed question is a no. The leader ends a rollout whose pin has moved back.

**Test.** `test_a_version_that_is_taken_back_while_it_is_staged_is_not_loaded`, in `python/tests/test_replica_readiness.py`.

**Cost.** One round trip to the leader in each update. A staged version isn't loaded while the cluster is away.
