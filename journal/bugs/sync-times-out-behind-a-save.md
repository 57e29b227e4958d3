# A sync with a `timeout` failed behind an asynchronous save

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** With a save of 25 s on the same group and `timeout=15`, `send_weights` raised `Timeout` on both ranks, though none was late.

**Cause.** The meeting that [bounds a sync](../../docs/guides/stacks.md) was given the timeout, and a call spends that on [earlier saves](async-save-breaks-send-weights.md) too. So did `trainer_init` and verl's question for the dtype, which are part of a first sync.

**Fix.** All three first wait for the saves without a limit (`Team.outwait_saves`).

**Test.** `test_a_sync_waits_for_a_save_that_outlasts_its_timeout` in `python/tests/stacks/test_vllm_server.py`.

**Cost.** A sync waits for as long as the save's own timeouts let it run.
