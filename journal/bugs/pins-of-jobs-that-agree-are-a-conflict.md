# Jobs that agreed on their pins were a conflict

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

`job resume` exited with 4 after a job with `--newest-only` had set a pin that it had left out. It also did so after a job that
changed nothing had overlapped one that moved a pin.

## Cause

A change overruled another only if it began where that ended, and its job had seen the other's manifest.

## Fix

A job also overrules a pin that it has left out, and one that an overlapping job has merely inherited.

[A record of pins](../archived-pins.md) has since replaced this code.

## Test

`test_a_damaged_copy_gives_way_and_a_job_without_older_versions_may_take_their_pins` in `python/tests/schedulers/test_resuming.py`.
`a_job_that_changes_no_pin_disagrees_with_nobody` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

None.
