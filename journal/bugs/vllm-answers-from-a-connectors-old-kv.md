# vLLM answered from a connector's old KV cache

**Found by** an independent tester (a model).

**How it showed.** After a load, a known prompt was off by 3.57 in log-probability, and a new one by 0.063. The answer had the new version's label.

**Cause.** vLLM's reset fails only if a connector returns `False`, and one without `reset_cache` returns `None`.

**Fix.** Each connector, also within a `MultiConnector`, must confirm its reset, or the load is refused. vLLM's connectors that only hand a request's cache to another server are exempt by name; none of those was run. Salting the cache with the version would need each connector to use the salt.

By its code, SGLang's flush also leaves a cache's storage. A load now clears HiCache's and LMCache's, and refuses FlexKV and external linkers. That has run only against a stand-in for the scheduler.

**Test.** `test_an_allowed_kv_connector_must_still_confirm_that_it_has_dropped_its_cache`, in `python/tests/stacks/test_vllm_connectors.py`.

**Cost.** An engine with such a connector takes no updates, unless its user pauses it with `clear_cache=false`.
