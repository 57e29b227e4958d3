# vLLM loaded a removed version while the catalog was silent

**Found by** a reviewer (a model), by reading.

**How it showed.** If the catalog was silent for 3 s, `update_weights` loaded the version that `init_info` had staged, even one that had been removed. An update with a trainer's fingerprint didn't ask the catalog at all.

**Cause.** A fallback preferred loading during an outage to knowing. The fingerprint tells which version is meant, and not that it still exists.

**Fix.** The fallback is deleted. Every `update_weights` asks the catalog, and only a follower's load, whose caller has just asked, doesn't.

**Cost.** One round trip in a trainer's update, which now waits for an outage to end. `finish_weight_update` still needs no cluster.

**Test.** `test_a_staged_version_is_not_taken_while_nobody_can_tell_if_it_was_removed` in `python/tests/stacks/test_vllm_engine.py`.
