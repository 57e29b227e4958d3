# vLLM's Rust front end had no guard

## Found by

The developer of [the guard](../engine-token.md) (a model), by reading.

## How it showed

With `VLLM_USE_RUST_FRONTEND=1`, the routes for weights and adapters asked for no token.

## Cause

The guard is middleware, which only the Python front end runs.

## Fix

A worker with this back end refuses to start behind that front end. vLLM's default is the Python one, and so is its choice under `auto` once a plugin is installed.
A check in the engine's core wasn't built: neither a request's headers nor a proof for `/collective_rpc` or an adapter reaches it. Followers never worked there.

## Test

`test_no_worker_starts_behind_the_front_end_that_has_no_guard` in `python/tests/stacks/test_vllm_engine.py`.

## Cost

What only that front end serves, such as `--grpc-port`, can't be used with this back end.
