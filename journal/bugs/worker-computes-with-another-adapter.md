# A worker with another active adapter computed otherwise

## Found by

[An independent check](../check-of-adapters-and-votes.md) (by a model).

## How it showed

A worker that had another adapter active than its trainer got the version's bytes, and other outputs.

## Cause

With `names="module"`, a fetch fills all adapters and switches none. The version didn't say which were active.

## Fix

A version with several adapters says so, in `active_adapters.json`. A strict subscriber takes it only if the target has those active, or had when the subscriber was made.
So a worker may still switch to its reference policy and back at any time. Switching for it would have changed a reference policy's outputs in silence.

## Test

`test_a_worker_with_another_active_adapter_is_refused_unless_it_has_chosen_that`, in `python/tests/torch_sync/test_adapter_bases.py`.

## Cost

A worker that is meant to compute with other adapters than its trainer needs `strict=False`. Each publish of such a module walks it once more.
