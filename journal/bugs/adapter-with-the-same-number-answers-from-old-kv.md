# vLLM answered from an old adapter's KV cache when a new cluster gave the same number

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A server outlived its cluster, and loaded a retrained adapter, which was again `reshard:tutor@1`. A prompt that it had seen before was off by 1.84 in log-probability.

## Cause

vLLM's prefix cache goes by an adapter's name and path. The core dropped it only on a return to an earlier path, and took the present path for the present version.

## Fix

Before a swap, the core asks its workers for the fingerprint of what they have fetched. It keeps the cache of a path that it has seen only if that path and fingerprint are the present ones.

Dropping the cache at every load of a known path was simpler. But routers unload and load the same version often, and each drop sends all running requests back to the queue.

## Test

`test_a_path_keeps_what_was_cached_for_it_only_while_it_is_the_same_version` in `python/tests/stacks/test_fleet_adapters.py`.

## Cost

One more question to the workers at each load. A core in its caller's process fetches only during the swap, so it drops the cache at every load of a known path.
