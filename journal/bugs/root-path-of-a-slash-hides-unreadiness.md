# `--root-path /` made random weights ready

**Found by** an independent tester of fleets (a model).

**How it showed.** `/health` gave 200 with no version, and the follower exited, saying that the engine lacked the routes.

**Cause.** The middleware cut the root path off as text, which turned `/health` into `health`.

**Fix.** A root path counts only as whole segments.

**Test.** `test_a_root_path_hides_no_route`, in `python/tests/test_replica_readiness.py`.

**Cost.** None.
