# Ctrl-C in one JAX process strands the others

## Found by

An independent tester of the PyTorch and JAX connectors (a model).

## How it showed

One process was interrupted in `fetch`, and lived on. The other was still blocked after 25 s.

## Cause

Only an `Exception` is told to the others.

## Fix

None yet: this is open. Telling them of the interruption by the same collective would make Ctrl-C wait for them, so this
needs [an exchange that doesn't block](jax-fetch-ignores-its-timeout.md).

## Test

`test_an_interrupted_fetch_fails_in_the_other_process` in `python/tests/jax_sync/test_jax.py`, an expected failure.

## Cost

None yet.
