# vLLM's `update_weights` loaded a removed version, or an earlier cluster's

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

With vLLM's own four calls, a version was loaded 5 s after its removal. A server that had outlived its cluster took the old cluster's version 1 for the new one's, and was off by 3.4.

## Cause

If a worker's buffers had the number, it asked no catalog. A trainer's engine and a follower send a fingerprint, which they have just had from the catalog, but these calls send none.

## Fix

Without a fingerprint, the worker gets it from the catalog. A removed version is then not found, and the update of a server whose cluster has ended times out, with that cluster's address in the error.

At first every such update asked. That broke the promise that a version which `init_info` has staged is loaded without the cluster. That call has asked the catalog, so the next update [uses its answer if the catalog is silent](announced-version-loads-after-its-removal.md).

Connecting anew at each `init_weight_transfer_engine` wasn't built. Its `url`, or a shutdown before it, moves the workers to a new cluster.

## Test

`test_so_does_one_that_was_removed_after_the_workers_had_staged_it` in `python/tests/stacks/test_vllm_server.py`.

## Cost

An update asks the catalog once on each rank. If `init_info` didn't name its version, it fails while the catalog is down, even if the buffers have it. A trainer's engine and a follower ask nothing more.
