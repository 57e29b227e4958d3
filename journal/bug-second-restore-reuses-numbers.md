# A second restore gave the numbers of the first again

## Found by

An independent tester of the operator's tools (a model).

## How it showed

One backup was restored twice, each time with its force. Both times the numbers went on from 1000000000001, with other contents. After a restore from before two forces,
the stagers had seen a later era, and refused the catalog for good.

## Cause

A force opens the era after the last that its log or any store knows, and the restore took all of those back.

## Fix

The guide's restore leaves each node's `seen` files in place, so the force passes every era since the backup. It starts the forced voter last, so that it hears the others.
The command prints the number that the era really has.

## Test

The recipe trial `folders_on_data_disks_are_restored_twice_then_the_leader`, and
`test_a_backup_that_is_restored_twice_keeps_its_last_commit_and_gives_no_number_again`.

## Cost

None.

## Still open

If every node has lost those files, the second restore is the first over again, and only the clock differs. Eras from the clock would need 16-digit numbers after every
restore, since 9,000 eras must last for decades and two restores can be minutes apart. That breaks the documented offset for `version=`, and was not built.
An operator can force again, which opens the next era. The same test without `keeps_seen` is expected to fail.
