# An adapter that returned after a folder's answered from that one's KV cache

**Found by** an independent tester (a model).

**How it showed.** While a request ran, a folder's adapter replaced `reshard:tutor@1`, which was then loaded again. The conversation's next turn was off by 1.20 in log-probability.

**Cause.** The request went on caching under its old path. The core noted only versions, so it took that path for the present one, and kept the prefix cache.

**Fix.** Every adapter passes one function in the core, which notes what each slot had. A name and path that have left a slot drop the cache when they return.

**Cost.** A folder that returns to a slot drops it too.

**Test.** `test_a_return_to_an_earlier_version_drops_what_was_cached_for_it`, in `python/tests/stacks/test_fleet_adapters.py`.
