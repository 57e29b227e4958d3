# Short applies starve while the trainer publishes

## Found by

An independent tester of the clients' and exports' fixes (a model).

## How it showed

A worker whose arrays had been overwritten looped over `stage(after=v)` and `apply(timeout=0.5)`. A pull of 2 s took 40 s, with a new version about each second.

## Cause

[The fix of a stale answer](stage-after-gives-an-old-version.md) dropped the unfinished pull whenever a newer version had come.

## Fix

That fix was undone. Its successor stages the newer version whole, so that its `apply` has nothing to pull.

## Test

`test_a_loop_of_short_applies_gets_a_fresh_version_though_each_is_overtaken` in `python/tests/faults/test_polling.py`. Each round has a new version and an `apply` of 0 s, which can't pull. With the undone fix it gets no version in 20 rounds.

## Cost

That of the other fix.
