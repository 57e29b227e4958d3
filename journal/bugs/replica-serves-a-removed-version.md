# A replica went on serving a removed version

**Found by** an independent tester of the documented limits (a model).

**How it showed.** 40 s after `rm` of its version, a replica was ready and answered with those weights, though an older version existed.

**Cause.** Without a pin, only a higher number was news.

**Fix.** A replica whose version was removed or lost loads the newest that exists, in its turn, and is unready if it hasn't by a deadline. See [the design](../ready-on-evidence.md).

**Test.** `test_a_replica_whose_version_is_removed_goes_back`, in `python/tests/test_replica_readiness.py`.

**Cost.** Going back pulls the whole version. The catalog remembers 256 deleted versions of each model.
