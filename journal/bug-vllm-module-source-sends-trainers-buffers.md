# vLLM refuses a `ModuleSource` with a buffer of the trainer's own

**Open.** No fix was tried, for lack of time.

**Found by** an independent tester of tied weights and buffers (a model).

**How it showed.** A trainer's module had a counter as a persistent buffer. With vLLM 0.36 and a direct reload, `send_weights()` failed with HTTP 500: "There is no module or parameter named 'tokens_seen'".
The same trainer worked before a `ModuleSource` gave buffers, so this is a regression.

**Cause.** `python/reshard/vllm/_sources.py` adds every persistent buffer, since an engine needs those of its checkpoint. `_load.py` hands each to vLLM's loader, which raises for a name that it doesn't know.

**A fix would take** a record in the version of which tensors are buffers, so that the engine can leave out those that neither its model nor its checkpoint has. Leaving out every unknown name would hide a wrong model.

**Test.** The expected failure is `test_a_buffer_of_the_trainers_own_is_no_obstacle`, in `python/tests/stacks/test_vllm_engine.py`.
