# A load ended a user's pause of SGLang

**Found by** an independent tester of fleets (a model).

**How it showed.** After a `/pause_generation` that came during a load, the server generated anyway in 17 of 20 tries.

**Cause.** SGLang has one flag for all pauses, and the load had decided beforehand to clear it.

**Fix.** Each scheduler keeps the two pauses apart, and runs only with neither. Keeping them apart in an HTTP process would have missed a pause through another one. The load's request is made where a scheduler takes its input, since a pipeline drains only for SGLang's own type of request.

**Test.** `test_a_scheduler_runs_only_once_a_loads_pause_and_a_users_have_both_ended`, in `python/tests/stacks/test_sglang.py`.

**Cost.** Requests that come during a load wait in the scheduler's queue, and `/ready` no longer fails for it.
