# A second `job resume` gave numbers other weights

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

The bucket failed while the newest version, 3, was read. The second try brought versions 1 to 3 back as 3 to 5.

## Cause

It restored the pinned versions again, and numbers only grow.

## Fix

A version that the cluster has under its number, with the same checksums, run, step and meta, only gets its pins.

## Test

`test_a_second_resume_adds_nothing_and_a_removed_duplicate_takes_nothing` in `python/tests/schedulers/test_resuming.py`.

## Cost

A second try reads one header for each extent.
