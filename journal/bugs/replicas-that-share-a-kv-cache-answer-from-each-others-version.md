# Replicas that shared a KV cache answered from each other's version

**Found by** an independent tester (a model).

**How it showed.** One replica loaded version 2 and cleared the store. Its neighbour, still on version 1, filled it again. The first then answered a known prompt off by 3.54 in log-probability, as version 2 and past a demanded step.

**Cause.** A load took one clearing for enough, and the keys name no version.

**Fix.** [Only private caches are taken](../outside-caches.md), in vLLM and SGLang. vLLM's decoder also computes a prompt again that other weights have prefilled.

**Cost.** An engine with any other cache takes no version, unless its operator allows that cache.

**Tests.** `python/tests/stacks/test_vllm_connectors.py`, and `test_a_kv_caches_storage_must_be_allowed` in `python/tests/stacks/test_sglang.py`.
