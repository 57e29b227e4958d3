# Removing the resumed version undid changes to pins

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

A job moved `prod` back to version 1 and removed the bad version 4. The next job had the pins from before version 4 was due.

## Cause

Only the manifests of the newest version counted. That was now version 3, which the job never had.

## Fix

Pins now have [a record of their own](../archived-pins.md), which needs no version.

The first fix let the last manifest of such a job count. That missed a job with no version left, and one whose pins went into
an older pinned version's manifest. It is deleted.

## Test

`test_pins_outlast_a_kill_and_the_removal_of_the_resumed_version` and `test_a_job_that_removes_its_only_version_brings_no_pin_back` in
`python/tests/schedulers/test_resuming.py`. `test_removing_the_only_retained_version_leaves_the_pins` in `python/tests/schedulers/test_resumed_pins.py`.

## Cost

See [the record's costs](../archived-pins.md#what-it-costs).
