# One dead store keeps a version that waits for a rack from being lost

## Found by

An independent tester of the fixes for losses (a model).

## How it showed

[A destroyed version that waited for a rack](version-that-awaits-a-rack-is-never-lost.md) again never raised `Lost`, if any one store stayed down.

## Cause

[The next fix](version-is-called-lost-while-its-other-rack-is-away.md) had saved versions wait for every silent store. It went by the state `Saved`, which these have too. I had seen that, and wrongly taken the wait for harmless.

## Fix

Only an acknowledged version waits for every store. Nobody has been promised the others, and their writers need an answer.

## Test

`test_a_version_that_waits_for_a_rack_is_lost_with_the_other_racks_disks` in `python/tests/faults/test_keeping.py` now has such a store.

## Cost

None.
