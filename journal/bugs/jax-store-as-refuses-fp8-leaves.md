# JAX's `store_as` refused a tree with an FP8 leaf

**Fixed.** An independent tester of real model families and engines (a model) found it.

## How it showed

`Publisher(store_as="bf16")` raised for the whole tree.

## Cause

Every floating-point leaf was marked for a cast, and the core casts only f32, bf16 and f16.

## Fix

Only those are marked, by `store_as` and by `cast`, as in PyTorch.

## Test

`python/tests/jax_sync/job.py`, which `test_two_processes_publish_rows_and_fetch_blocks` runs.

## Cost

None.
