# A start from an older id had stale pins

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

Version 2 was pinned after 3 had been archived. A job from 2's id lacked that pin, and had one that had been removed.

## Cause

Only the newest manifest is written again when pins change, and the job read version 2's.

## Fix

A start from an id follows [the same rule](../archived-pins.md) as any other.

The first fix took the last manifest in the version's series, and a second chose by the stores' clocks after a removal. Both
missed a later job's changes, and are deleted.

## Test

`test_pins_outlast_a_kill_and_the_removal_of_the_resumed_version` in `python/tests/schedulers/test_resuming.py`.
`test_a_start_from_an_id_has_the_pins_that_its_version_had_after_a_removal` in `python/tests/schedulers/test_resumed_pins.py`.
`test_a_start_from_an_older_id_has_a_later_jobs_changes_to_pins` and
`test_a_pin_goes_back_with_a_rollback_and_for_later_jobs_only_once_that_has_trained` there.

## Cost

One more record is read.
