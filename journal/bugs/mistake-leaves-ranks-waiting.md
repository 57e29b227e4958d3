# A mistake on one rank of `Publisher()` left the others waiting

## Found by

An independent tester of the connectors (a model).

## How it showed

A complex128 tensor, or a `Part` out of range, raised on its own rank only. The others waited for it for 600 s, and got
a `Timeout` that didn't name it.

## Cause

Those checks ran when the writer opened, after the last vote.

## Fix

Everything up to the opening is now inside a vote, and the last one runs the writer's own check of a rank's shards.
vLLM's trainer engine made its publisher inside a vote of its own, so a source that failed on one rank paired two
different votes; it now votes on the source first.

## Test

`test_a_tensor_that_one_rank_cannot_store_raises_on_all`, in `python/tests/torch_sync/test_calls.py`.

## Cost

Two more collectives in the constructor, and none in `publish`.
