# JAX's `fetch` ignores its timeout while another process is paused

## Found by

An independent tester of the PyTorch and JAX connectors (a model).

## How it showed

`fetch(timeout=2)` was still blocked after 20 s.

## Cause

The processes agree by `process_allgather`, which has no timeout.

## Fix

None yet: this is open. A verdict in JAX's key-value store, which the first to write decides, was designed but not
built. That store is a private interface and lives in process 0, which may be the paused one, and short polls would need
a grace for late processes.

## Test

`test_a_fetch_keeps_its_timeout_while_another_process_is_away` in `python/tests/jax_sync/test_jax.py`, an expected
failure.

## Cost

None yet.
