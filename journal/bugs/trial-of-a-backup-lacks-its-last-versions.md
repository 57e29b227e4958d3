# A backup's trial lacked its last versions

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The backup had version 8, and the trial's latest was 5.

## Cause

The recipe founded on `trainer-0`, which the backup stops first.

## Fix

It founds on the newest log, as the full restore does.

## Test

`test_a_trial_has_the_commits_that_the_first_voter_to_stop_missed` in `python/tests/faults/test_backup_recipes.py`,
which runs the manual's text.

## Cost

None.
