# A force dropped the pin on a commit that it gave a new number

## Found by

An independent tester of the core (a model), from reading. Its fixer (a model) then showed it on a cluster.

## How it showed

A voter caught up on three commits, a pin, a removal and a revert, and lost its unsynced `log.progress`, as in a power failure. After a force it had
the three versions under new numbers. The pin and the revert were gone, so retention would delete the pinned version, and the removed one was `latest`.

Four tries with a follower that had kept up showed nothing, since the pin's own append had synced that the commit was final.

## Cause

Those changes name a version by its number, and were applied with the old one.

## Fix

The force applies the entries to two copies of the state, of which one has leapt. A pin, a removal or a revert gets the number that its version has in that one.

[Holds](force-drops-a-hold.md) and [the commits of a group that had just opened](force-drops-a-new-groups-commits.md) were fixed later.

## Test

`test_changes_follow_a_version_to_which_a_force_gives_a_new_number`, in `python/tests/faults/test_forced_entries.py`.

## Cost

A force has one more copy of the catalog in memory.
