# Refusing a target's copies stranded the other ranks

## Found by

The test suite.

## How it showed

`test_dtensor_copies_that_nothing_keeps_are_refused` failed once under load. One rank waited 180 s in the third call of
its target function, which gathers a tensor.

## Cause

Ranks that had seen their copies die raised after two calls. That rank's copy was still alive, probably in gloo's
thread, so it made the third call alone.

## Fix

Every rank makes all three calls before it raises. A copy that gloo keeps alive on every rank at once would still pass;
that wasn't seen.

## Test

That test, in `python/tests/torch_sync/test_computing.py`. Nothing forces the race.

## Cost

One more call of a function that is refused.
