# JAX processes that read different models got a version that their pin didn't name

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

One process read a model whose pin `live` was 1, and the other one whose `live` was 3. Both called `fetch("live")`, and both got version 3.

## Cause

`fetch` took the highest number that any process had found, though numbers of different models have nothing to do with each other.

## Fix

It takes the highest among the processes that read the same model. All still fail together.

## Test

`test_two_processes_publish_rows_and_fetch_blocks` in `python/tests/jax_sync/test_jax.py`.

## Cost

None.
