# JAX's `Subscriber` refused the result of `eval_shape`

**Fixed.** An independent tester of real model families and engines (a model) found it.

## How it showed

Under `jax.set_mesh` it raised JAX's bare `ValueError` about `AbstractMesh`.

## Cause

Such a sharding names no devices.

## Fix

It gets those of the current mesh, if that has the same axes. Otherwise `InvalidArgument` names the leaf.

## Test

`python/tests/jax_sync/job.py`, which `test_two_processes_publish_rows_and_fetch_blocks` runs.

## Cost

None.
