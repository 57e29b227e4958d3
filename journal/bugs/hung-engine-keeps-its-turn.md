# One hung engine stopped a rolling fleet

**Found by** an independent tester of fleets (a model).

**How it showed.** With `--max-paused 1` and one core stopped in its turn, the healthy replica loaded nothing for the 80 s that were watched.

**Cause.** The HTTP server answered that it was busy, which was no error, so the follower went on renewing the turn.

**Fix.** The status says how long the ranks have been silent. From 10 s on, the follower gives up the turn, and no rollout waits for the replica. See [the design](../ready-on-evidence.md).

**Test.** `test_a_replica_whose_ranks_hang_in_its_turn_frees_it`, in `python/tests/test_replica_readiness.py`.

**Cost.** A load that keeps the ranks silent for over 10 s also loses its turn, so more replicas than the limit can then be paused.
