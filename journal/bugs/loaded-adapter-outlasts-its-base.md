# A loaded adapter outlasted its base

**Found by** the author of the digests of an adapter's base, and judged by an independent tester (both models).

**How it showed.** An engine refused to load an adapter of its old base after an update. But the same adapter served on if it was loaded before the update, and after a fold it counted twice.

**Cause.** [The base was compared](../base-digests.md) only when an adapter was loaded.

**Fix.** After any change of the base, the core holds the next requests for an adapter while its workers compare it again. They go on if it fits, and otherwise get the error that a load would give. Requests that it was running at the change get an error that asks for a retry.

| Option | Verdict |
|---|---|
| Leave the adapters, and say so | It was the first choice, and gave wrong answers with no fault and no option. |
| Refuse the update | One tenant's adapter would hold a whole fleet back. |
| Unload all adapters | A follower's first load is often the checkpoint's own weights, and would remove those of `--lora-modules`. |
| Compare during the update | It adds a pass over the base to each update, also for adapters that nobody asks for. |
| Check in the front end | It learns of a load after the core has made it, and a server may have several. |
| Compare at the next request, in the core | Chosen |

**Cost.** An adapter's first request after an update waits for one read of the base, while others are served. The next update waits for that read too. Adapters that were meant to stay across updates need an [allowance](allowance-covers-an-adapter-on-any-base.md). Adapters from folders name no base, and stay vLLM's own concern.

**Tests.** `test_an_adapters_base_must_be_the_checkpoint_and_then_the_last_update` and the one after it, in `python/tests/stacks/test_fleet_adapters.py`.
