# The guide's restore lost commits that the backup held

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A backup was taken and restored as the guide said, under a running trainer. The newest versions and a pin's last moves were gone, and some listed versions had no files.

## Cause

The backup stops `trainer-0` first, and the other voters go on committing and freeing. The restore then forced `trainer-0`, and deleted the newer logs.

## Fix

`force-majority --dry-run` prints where a log ends, and the guide forces the newest, which has every commit. Stopping `trainer-0` last would not do, since
a commit needs only three of five.

## Test

The recipe trial `folders_on_data_disks_are_restored_twice_then_the_leader`, and
`test_a_backup_that_is_restored_twice_keeps_its_last_commit_and_gives_no_number_again`.

## Cost

None.
