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

Every rank makes all three calls before it raises. That left the race itself: a rank whose copy lingered
took it for one that the function keeps, and went on alone. Under load, at least 18 of 6,000 results of `full_tensor()` outlived a collection. So new tensors now pass only once they have lived for 2 s.

## Test

That test, in `python/tests/torch_sync/test_computing.py`. `test_so_is_a_copy_that_lingers_as_in_a_thread_of_gloos` forces the race.

## Cost

One more call of a function that is refused. One that makes new tensors and keeps them waits 2 s, once.
