# Probes kept a busy SGLang from following

**Found by** an independent tester of fleets (a model).

**How it showed.** With steps of 1.3 s and a probe each second, a replica stayed on version 1 while 14 were published. All 385 probes gave 200.

**Cause.** Each probe left two questions in a queue that the ranks answer once a step. The follower's calls and its notes waited in that queue.

**Fix.** Probes share one question. Each message to SGLang's ranks carries all that has come since the last, and a note counts at once. See [the design](../ready-on-evidence.md).

**Test.** `test_all_questions_that_come_during_a_step_go_in_one_message`, in `python/tests/stacks/test_sglang.py`.

**Cost.** None. An update still takes several of the engine's steps.
