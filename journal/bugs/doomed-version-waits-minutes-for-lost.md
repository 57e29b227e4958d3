# A doomed version waits minutes for `Lost`

## Found by

The documents admitted it. A developer (a model) reproduced it.

## How it showed

Both copies of a base of 4 MiB were spoiled beneath 15 unsaved versions. `commit.wait()` raised `Lost` after 102 s.

## Cause

A repair that fails has tried to piece together every state below its version. The repair of each other version then tried those states again, so the work grew with the square of the chain.

## Fix

A store remembers the states that the files of all sources failed to make up. The leader tells it since when those sources have been the same, with no restart and no failure of a disk, and only newer defeats count. So the other versions fail in milliseconds.

The leader could have called the whole chain lost at the first failure. But a repair doesn't reach below a delta that no store has, and the versions there may still be mended.

## Test

`test_all_versions_on_a_lost_base_are_lost_without_an_attempt_for_each` in `python/tests/faults/test_lost_versions.py`.

## Cost

One optional field in an order to repair. Each damaged chain still gets a full attempt, and another whenever its sources change.
