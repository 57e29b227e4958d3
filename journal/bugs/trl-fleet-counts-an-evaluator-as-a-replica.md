# TRL's `Fleet` counted an evaluator as a replica

**Found by** an independent tester who worked as a user (a model).

**How it showed.** With a `Subscriber` on the same model, a sync returned while the only replica had the version before.

**Cause.** The wait counted any reader.

**Fix.** A rank reports whether a follower drives it, and the wait counts only those. A pattern for names would have been a setting to find.

**Test.** `test_a_fleet_waits_for_its_replica_and_not_for_an_evaluator`, in `python/tests/stacks/test_trl.py`.

**Cost.** A new field in two messages. An old node drops it, so it counts only from the second feature level on.
