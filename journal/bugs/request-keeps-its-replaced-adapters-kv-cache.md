# A request went on from its replaced adapter's KV cache

**Found by** a developer (a model), by reading.

**How it showed.** A request whose adapter was replaced ended with the new adapter on the old one's KV cache. Its log-probabilities were then neither adapter's, and off by 0.2 on average.

**Cause.** A swap left running requests alone, where a base's load computes them again.

**Fix.** A swap sends that adapter's requests back to the queue, under keys that find none of the old adapter's blocks. Waiting for them in its place would have refused the usual swap in a paused engine.
A base's load now also drops a token that is under way for a request which vLLM has just preempted, since that would get the new label. That was found by reading too.

**Cost.** One prefill of those requests.

**Test.** `test_a_request_whose_adapter_is_replaced_goes_on_from_the_new_one_alone` in `python/tests/stacks/test_fleet_adapters.py`.
