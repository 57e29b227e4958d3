# With `--running finish`, a preempted request spanned two versions

**Found by** a developer (a model), by reading.

**How it showed.** A request that vLLM had sent back to its queue for lack of memory ended on the new weights.

**Cause.** The wait used vLLM's state for admitting nothing new, which also keeps back such requests.

**Fix.** The wait skips only the queued requests that haven't begun, and lasts until the preempted ones have ended too. It no longer shares a state with a caller's pause.

**Cost.** Each step of the wait passes over the queue.

**Test.** `test_finishing_waits_for_a_preempted_request_and_starts_no_other` in `python/tests/stacks/test_vllm_core.py`.
