# `wait_applied` counted a JAX fetch that had raised

## Found by

An independent tester of the PyTorch and JAX connectors (a model).

## How it showed

One process ran out of memory as it made the new tree. Both raised and kept version 1, and `wait_applied(2)` returned.

## Cause

The worker was listed with the version of its host copies, which are written before the tree is made.

## Fix

The worker is listed with the version that `fetch` last returned.

## Test

`python/tests/jax_sync/job.py`.

## Cost

None.
