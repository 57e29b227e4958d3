# With `--running finish`, a replica loaded a version long after its removal

**Found by** an independent tester (a model), on real servers.

**How it showed.** A load waited for a long request. The version was removed, or its pin moved back, and 12 s later the replica loaded it all the same. All eight waiting requests were answered by it, in vLLM and in SGLang.

**Cause.** The follower asked the catalog before its call, and the wait was inside that call.

**Fix.** In the [one sequence](../one-sequence.md), the ranks ask the catalog once a second during a wait, and again after it. They use the follower's own rule, so a trainer's update is covered too.

**Cost.** A load that has waited gives up if the catalog is silent for 10 s.

**Test.** `python/tests/test_sequence.py`, and `check_a_rollback_while_requests_finish` in `python/tests/stacks/running.py` for both engines.
