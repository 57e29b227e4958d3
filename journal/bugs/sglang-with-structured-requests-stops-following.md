# SGLang stopped following under structured requests

**Found by** an independent tester of the engines' fixes (a model).

**How it showed.** At 30 requests a second, each with its own pattern, a replica loaded 0 of 12 versions. Release 0.5 loaded 6.

**Cause.** SGLang refuses a flush while a request waits for its grammar, and no step runs in a pause. [Moving a load's pause into the schedulers](sglang-load-ends-a-users-pause.md) made it worse, since new requests then got in during the pause.

**Fix.** Those requests have no KV cache, so they are set aside for the flush. A scheduler also holds new requests until a load's pause ends.

**Test.** `test_requests_that_wait_for_a_grammar_keep_no_cache_from_a_flush`, in `python/tests/stacks/test_sglang.py`.

**Cost.** None.
