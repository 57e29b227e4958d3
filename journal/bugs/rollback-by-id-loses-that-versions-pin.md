# A start from an older id had stale pins

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

Version 2 was pinned after 3 had been archived. A job from 2's id lacked that pin, and had one that had been removed.

## Cause

Only the newest manifest is written again when pins change, and the job read version 2's.

## Fix

Such a job takes the pins of the last manifest in that version's series. A pin that has moved to a later version is where
it was before.

At first that broke a start from a pinned version which had become its cluster's newest by a removal: its own manifest was
then fresher than the series' last. So after a removal the one that was written later counts, by the stores' clocks.

**What stays open.** Changes by a later job, which has restored the version with its pins, are in another series, and don't
count. Taking that series' pins instead would lose those that the first job set while both ran. A fix needs a merge like the
newest version's, for which there was no time.

## Test

`test_pins_outlast_a_kill_and_the_removal_of_the_resumed_version` in `python/tests/schedulers/test_resuming.py`.
`test_a_start_from_an_id_has_the_pins_that_its_version_had_after_a_removal` in `python/tests/schedulers/test_resumed_pins.py`.
`test_a_start_from_an_older_id_has_a_later_jobs_changes_to_pins` there is expected to fail.

## Cost

One more manifest is read.
