# `publish` panicked if another thread wrote to an array

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

A thread perturbed the weights during a publish. It raised a panic, which `except reshard.Error` misses.

## Cause

The encoder read an element twice, and asserted that it had got one value.

## Fix

It copies each section before it compares, so it works on bytes that can't change. Any panic is also raised as a
`reshard.Error`.

## Test

`test_a_publish_beside_a_thread_that_writes_commits_what_readers_can_patch` in `python/tests/test_arrays.py`.

## Cost

0.42 to 0.49 s for each GB at 2% changed, most of which [prefetching won back](../dense-deltas.md).
