# A retried vLLM update left half a fused layer unwritten

## Found by

An independent tester of the connectors (a model).

## How it showed

Under layerwise reload, an update failed between `gate_proj` and `up_proj`. The same update then succeeded, with
`up_proj` dropped. Since versions are staged first, it takes a streamed read or a loader that fails.

## Cause

vLLM keeps what it has gathered for an open layer, and starts the next reload on top of it. The layer's count was
complete once `gate_proj` had come twice.

## Fix

After a failure, the adapter gives each open layer its old tensors back and clears what was gathered.

## Test

`test_an_update_after_one_that_failed_in_a_fused_layer_is_whole`, in `python/tests/stacks/test_vllm_engine.py`.

## Cost

The adapter uses three more of vLLM's internal names, which 0.34 to 0.36 all have.
