# JAX narrowed a fetched leaf of 64 bits

## Found by

[An independent check](../checking-the-fleet.md) (a model).

## Cause

Without `jax_enable_x64`, a `ShapeDtypeStruct` can be int64 or float64, but an array that is made for it has 32 bits. JAX made 5 of 2^40 + 5, with only a warning.

## Fix

`Subscriber` refuses such a leaf.

## Test

`python/tests/jax_sync/job.py`.
