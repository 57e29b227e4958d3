# One Megatron replica published half of a step

## Found by

A model, as a tester of the connectors.

## How it showed

With `overlap_param_gather` and no `start_param_sync`, a step committed with 19 of 39 tensors from the step before. verl's back end never made that call, so its syncs would have been refused.

## Cause

Only the comparison of replicas guarded against it, and a group of one replica has nothing to compare.

## Fix

A source refuses while a gather is due or in flight. It finds DDP's buckets through the marks on the parameters, so it needs no wrapper. It can't start the gather itself, since replicas that don't publish would never join. Under verl all ranks sync, so there reshard does start it.

## Test

`test_parameters_that_wait_for_their_gather_are_refused_and_verl_gathers_them` in `python/tests/megatron/test_bridge.py`.

## Cost

A look at each group of buckets in every publish. A function that yields Bridge's gathered export shows reshard no parameters, so it has only the comparison.
