# One killed replica counted as two deaths

**Found by** an independent tester (a model), on real servers.

**How it showed.** A server with `--load-format reshard` was killed with its follower, and `dead_replicas` was 2.

**Cause.** The engine's ranks and the follower have separate lines at the leader, and each counted.

**Fix.** On each host, a dead follower and a dead followed engine are paired, and count once. Either still counts if it dies alone.

**Cost.** The lines share only their host. If one replica of a host loses its engine and another its follower, they count as one. An exact link would change the reports' format.

**Test.** `test_an_engine_that_dies_with_its_follower_is_one_death` in `python/tests/test_timeline.py`.
