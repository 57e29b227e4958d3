# `load` stayed with a version that couldn't be read

## Found by

An independent tester of the reader (a model), before the release.

## How it showed

Both stores of the latest version were down, and a newer version was committed on others. `reader.load()` waited for its whole timeout, where `fetch()` [moves on](../moving-on.md) after 3 s. So did a load of a pin that had moved.

## Cause

`load` gave its pulls the version's number and not the caller's selector, so they never asked whether that had come to mean another. It also had no loop to resolve again.

## Fix

It follows the same rule as `fetch` and `get`, with the same code. The next version overwrites whatever the first has left in the arrays.

## Test

`test_a_load_moves_on_like_a_fetch` in `python/tests/faults/test_moving_on.py`.
