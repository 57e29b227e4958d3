# With `--running finish`, a data-parallel replica was unready in each sync

**Found by** an independent tester (a model), on real servers.

**How it showed.** While one dense engine finished a request, 40% of the calls to `/health` gave 503. A whole fleet would do that at once.

**Cause.** Each core waited only for its own requests, so the idle one loaded minutes before the other. Ranks that differ have no version.

**Fix.** The serving process leads the [one sequence](../one-sequence.md), and no engine writes before all are clear. Another of the server's processes that meets the write itself asks once more.

**Cost.** An idle engine admits no request until the busy one has finished.

**Test.** `test_an_idle_engine_does_not_load_while_the_other_finishes_a_request` in `python/tests/stacks/test_vllm_data_parallel.py`.
