# Staging freed FSDP2's weights under a forward pass

## Found by

An independent tester of the connectors (a model).

## How it showed

`stage` ran on another thread while the model served, as the manual says to. The forward pass raised, since its gathered
weights had been freed.

## Cause

The subscriber looked at the module through `state_dict()`, where a hook of FSDP2's reshards.

## Fix

It looks at a shallow twin of the module, which has the shards and none of FSDP2's hooks. The model's own hooks still
run, on the twin. Resharding waits until the write. A target function that calls `state_dict()` itself still reshards,
so the manual says to pass the module.

## Test

`test_staging_leaves_a_running_fsdp2_module_alone`, in `python/tests/torch_sync/test_computing.py`.

## Cost

The twin is made on every call, in place of a call of `state_dict()` where FSDP2's are the only hooks.
