# Short applies starve while the trainer publishes

## Found by

An independent tester of the clients' and exports' fixes (a model).

## How it showed

A worker whose arrays had been overwritten looped over `stage(after=v)` and `apply(timeout=0.5)`. A pull of 2 s took 40 s, with a new version about each second.

## Cause

[The fix of a stale answer](stage-after-gives-an-old-version.md) dropped the unfinished pull whenever a newer version had come.

## Fix

That fix was undone.

## Test

None of its own. The other bug's expected failure shows that the work is kept.

## Cost

The other bug is open again.
