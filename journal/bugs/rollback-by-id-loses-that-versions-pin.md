# A start from an older id had stale pins

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

Version 2 was pinned after 3 had been archived. A job from 2's id lacked that pin, and had one that had been removed.

## Cause

Only the newest manifest is written again when pins change, and the job read version 2's.

## Fix

Such a job takes the pins of the last manifest in that version's series. A pin that has moved to a later version is where
it was before. Other series' changes don't count, since the id passes over their work.

## Test

`test_pins_outlast_a_kill_and_the_removal_of_the_resumed_version` in `python/tests/schedulers/test_resuming.py`.

## Cost

One more manifest is read.
