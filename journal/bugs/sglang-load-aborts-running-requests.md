# Each load aborted SGLang's beam searches

**Found by** an independent tester (a model), on real servers.

**How it showed.** With the default `recompute`, running beam searches and streamed requests with `input_embeds` got 503 at each load.

**Cause.** The load sends running requests back to the queue, and SGLang aborts those that it can't begin again.

**Fix.** The wait of the [one sequence](../one-sequence.md) covers those requests under `recompute` too, and a disaggregated decoder's requests with images. Only new requests that could become such wait meanwhile.

**Cost.** A load comes one step later, for the question. Tokens don't stop for it. A long beam search delays the version.

**Test.** `test_a_load_waits_for_a_request_that_sglang_cannot_compute_again` in `python/tests/stacks/test_sglang.py`. No disaggregated server has run.
