# `iter_weights` counted as applied with nothing loaded

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

With a `keep` that fitted no name, `wait_applied` returned while the engine had its old weights.

## Cause

The engine was listed with the version whenever the iterator ended.

## Fix

A `keep` that leaves nothing raises before the engine is listed, as a fetch that matches no key does.

## Test

`test_a_filter_that_keeps_nothing_is_refused_and_not_listed`, in `python/tests/torch_sync/test_sources.py`.

## Cost

None.
