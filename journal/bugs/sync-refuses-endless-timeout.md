# vLLM's trainer engine failed on `timeout=math.inf`

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** With the HTTP client, `trainer_init` raised requests' `InvalidJSONError`.

**Cause.** The timeout is sent to the workers, and JSON has no infinity.

**Fix.** The workers get at most 1e9 s.

**Test.** `test_an_endless_timeout_is_no_limit` in `python/tests/stacks/test_vllm_server.py`.

**Cost.** None.
