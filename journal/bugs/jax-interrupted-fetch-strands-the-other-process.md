# Ctrl-C in one JAX process strands the others

## Found by

An independent tester of the PyTorch and JAX connectors (a model).

## How it showed

One process was interrupted in `fetch`, and lived on. The other was still blocked after 25 s.

## Cause

Only an `Exception` is told to the others.

## Fix

Every way out of a call [writes its verdict](../votes-in-jax.md), and waits for no other process. One that is waiting for a version hears of it when that wait ends.

## Test

`test_a_fetch_fails_in_both_processes_if_one_is_interrupted_late_or_paused` in `python/tests/jax_sync/test_jax.py`.

## Cost

None.
