# One engine refused a trainer's update, and its partner loaded it

**Found by** an independent tester (a model), on real servers.

**How it showed.** A request came within milliseconds of `finish_weight_update`, on one server with two engines that share experts. The engine that had the request refused, and the idle one loaded. Both then answered wrongly, and the server stayed ready.

**Cause.** Each core decided by its own flag for whether the group was running, and those differ while a wave starts. Only a follower's load paused the engines first.

**Fix.** A trainer's update takes the [one sequence](../one-sequence.md) too, with its vote. It no longer needs a pause, so the refusal is gone.

**Cost.** One more question to the cores before a trainer's load, which waits for the end of a step.

**Test.** `check_a_trainers_update_under_load` in `python/tests/stacks/test_fleet_parallel.py`. The tester's race now gives 33 right updates of 33.
