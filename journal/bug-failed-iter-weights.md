# A failed `iter_weights` leaves an engine partly loaded

## Found by

The documents admitted it.

## How it showed

If a later batch can't be read, the iterator raises after the engine has loaded the earlier ones. The engine is then
listed with no version.

## Cause

The engine writes each tensor as it gets it, and the iterator promises to need only two batches of memory.

## Why it is open

Nothing was built. Taking the load back needs a copy of the old weights, and reading all before the first is yielded
needs room for the new ones. A `Subscriber` does the latter, and so does a `batch_bytes` as large as the model.

## Test

`test_an_iteration_that_fails_has_yielded_nothing`, which is expected to fail, in
`python/tests/torch_sync/test_halfway.py`.
