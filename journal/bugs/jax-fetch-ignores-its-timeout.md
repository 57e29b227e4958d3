# JAX's `fetch` ignores its timeout while another process is paused

## Found by

An independent tester of the PyTorch and JAX connectors (a model).

## How it showed

`fetch(timeout=2)` was still blocked after 20 s.

## Cause

The processes agree by `process_allgather`, which has no timeout.

## Fix

The processes [vote in JAX's key-value store](../votes-in-jax.md), and the first verdict that is written counts.

## Test

`test_a_fetch_fails_in_both_processes_if_one_is_interrupted_late_or_paused` in `python/tests/jax_sync/test_jax.py`.

## Cost

A job of several processes needs `jax.distributed.initialize()`. A fetch makes six or more requests to process 0, which weren't timed.
