# A force dropped the commits of a group that had just opened

## Found by

The fixer of [the dropped pin](force-drops-a-pin.md) (a model), from reading.

## How it showed

A voter caught up on a group's opening and two acknowledged commits at once, and lost its unsynced `log.progress`, as in a power failure. After a
force the model had no versions, although the survivor's log had both commits.

## Cause

The survivor didn't know the opening to be final, so it came after the leap, and the group got a new id. The commits named the old one, and were refused.
They can't be rewritten to the new id, since the extents are stored under the old.

## Fix

A leader proposes a commit only once it has applied the group's opening. So a commit in the log proves that the opening, and all before it, is final.
The force applies those entries before the leap. The group keeps its id, its trainer publishes on, and its commits get new numbers like any others in doubt.

An opening with no commit after it is still in doubt. Its trainer gets `Conflict`, and opens its writers again.

## Test

`test_a_force_keeps_the_commits_of_a_group_whose_opening_came_with_them`, in `python/tests/faults/test_forced_entries.py`.

## Cost

A force decodes the entries in doubt once more. No format changes.
