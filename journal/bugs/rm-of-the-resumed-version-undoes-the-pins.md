# Removing the resumed version undid changes to pins

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

A job moved `prod` back to version 1 and removed the bad version 4. The next job had the pins from before version 4 was due.

## Cause

Only the manifests of the newest version counted. That was now version 3, which the job never had.

## Fix

The last manifest of a job that has removed its resumed version counts as the newest version's original does.

**What stays open.** A job with no older pinned version has no manifest left to say that it has no pins. The next job then
gets those that version 3's manifest lists. A fix needs a record of pins that is no version's manifest, which I had no time for.
The same goes for a job that removes its own newest version, once retention has deleted the one before. It writes its pins
into an older pinned version's manifest, which the next job doesn't consult. A second developer found this, and tried no fix.

## Test

`test_pins_outlast_a_kill_and_the_removal_of_the_resumed_version` in `python/tests/schedulers/test_resuming.py`.
`test_a_job_that_removes_its_only_version_brings_no_pin_back` there is expected to fail, and so is
`test_removing_the_only_retained_version_leaves_the_pins` in `python/tests/schedulers/test_resumed_pins.py`.

## Cost

A resume reads one more manifest for each series that has a removal.
