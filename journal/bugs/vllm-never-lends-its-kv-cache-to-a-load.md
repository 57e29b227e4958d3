# vLLM never lends its KV cache to a load

## Found by

A model, as a tester, with the device's memory simulated.

## How it showed

Dense FP8 under DeepGEMM needs 3.1 GB in each load of Qwen3-32B. With 2.5 GiB free, three loads of three ran out of memory, and left the weights torn.

## Cause

vLLM gives its KV cache all of a GPU, and lends it to an update only after a pause that has cleared it. The connector clears it without such a pause.

## Fix

Once the core has emptied the caches for a load, it tells the workers. They take vLLM's own loan around a reload, a learning, or a map that computes.

Setting vLLM's flag would have been one line. But vLLM reads it when an update starts, which for a trainer is before the caches are cleared. It would also unmap the cache for a map's plain copies, which need no room.

With `keep` there is nothing to lend, and the guide says to leave room. Learning without weights has no loan either. If that runs short, the first version goes through buffers, and has one.

## Cost

Two more calls to the workers in each pause, on engines whose cache is extensible. None of it has run on a GPU.

## Test

`test_only_a_kv_cache_that_a_load_has_emptied_is_lent_to_it` in `test_vllm_core.py`, and `test_a_reload_and_a_replay_borrow_the_kv_cache_and_plain_copies_do_not` in `test_vllm_live.py`.
