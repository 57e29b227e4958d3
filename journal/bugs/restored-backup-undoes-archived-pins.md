# A restored backup undid later changes of pins

## Found by

An independent tester of the fixes to the archive (a model).

## How it showed

After a backup, `prod` moved from 1 to 3 and `best` was set. The backup was restored and got its archive again. The next job had `prod` on 1, and `best`.

## Cause

A restore is a force, so it [set all pins anew](force-erases-archived-pins.md) and raised the count of changes. Its new series then claimed to have seen all changes below that.

## Fix

A stopped archive sets nothing anew, and a new series forgets the force.

## Test

`a_cluster_from_a_backup_claims_only_the_changes_of_pins_that_it_has_seen` in `crates/proto/tests/proto/archives.rs`.

## Cost

None.
