# A worker under FSDP1 computed with other weights than it had fetched

## Found by

An independent tester of the clients (a model).

## How it showed

- With a `state_dict()` that the caller kept as the target, the fetch succeeded and the model stayed as it was.
- A tied model took a version whose two names differ, and both layers got the second.
- With `rank0_only`, which accelerate sets, every strict fetch failed after rank 0 had loaded its shard.

## Cause

FSDP1's state dict is made of copies, one for each name. A dict's module and a module's ties are both found by their
memory. With `rank0_only` the other ranks' dicts are empty, and they took that for all that they had to load.

## Fix

Ties are read from FSDP1's own records. `rank0_only` is switched off while the subscriber looks at the state dict.

The dict is refused as a target. Nothing in it tells a policy from a reference model of the same form, and loading the
wrong one would be worse.

## Test

`test_fsdp1_computes_with_the_version_or_the_call_raises`, in `python/tests/torch_sync/test_computing.py`.

## Cost

A program that loads such a dict itself must pass `dict(state)`. With `rank0_only`, every rank holds the whole model
during a call, as it must to load it.
