# A streamed load waits for the cluster while it holds up requests

## Found by

A developer (a model), by reading.

## How it showed

It is what is left of [an update that stopped the engine](vllm-update-blocks-serving.md). If the cluster stops between `update_weights` and the end of `finish_weight_update`,
the engine answers nothing until the cluster is back or the timeout has passed.

## Cause

Whole tensors that take more than a 16th of the host's memory have no buffers, so the load reads them as it writes.

## Fix

In part. `update_weights` spools them to a file while the engine serves. That takes a copy for each rank, which is 1.1 TB for 70B parameters on eight ranks.
With no room for it a rank still reads in the load, since the only other choice is to refuse every version. One copy for a host would make that rarer, and wasn't built.

It used to affect every large model under layerwise reload, `--enable-lora` or online quantisation. Those now keep [only their own boxes](../rehearsed-loads.md), and stream nothing.
EPLB is left, and loaders that compute with a whole tensor before they slice it.

## How it ended

An update that can't spool now fails with `Full` before the engine pauses. Refusing every version is loud and has a remedy, while the fallback showed only when the cluster was away too.

## Test

`test_a_version_that_cannot_be_spooled_is_refused_and_changes_nothing` and the one before it, in `python/tests/stacks/test_vllm_engine.py`.

## Cost

Each such update writes and reads the tensors once more on each rank, and its pause reads a disk in place of the network.
