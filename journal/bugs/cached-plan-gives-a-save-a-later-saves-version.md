# With cached plans, a save's result named a later save's version

**Found by** a tester (a model).

**How it showed.** With `enable_plan_caching=True`, all earlier results had the newest number on the coordinator, so a pin of step 2's result kept step 3.

**Cause.** `finish` wrote the number into the `Metadata` that the planner keeps for all saves.

**Fix.** Each rank's save returns a shallow copy with its own number, and `finish` writes nothing.

**Cost.** None.

**Test.** `test_saves_with_a_cached_plan_each_name_their_own_version` in `python/tests/torch_sync/test_checkpoint_planners.py`.
