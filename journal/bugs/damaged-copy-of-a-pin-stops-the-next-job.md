# One damaged copy of a pinned version stopped the next job

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

The bucket lost an object of the second job's copy. `job resume` exited with 9, though the original was sound.

## Cause

It tried only one copy.

## Fix

After damage, `job resume` tries the same version in the other series.

## Test

`test_a_damaged_copy_gives_way_and_a_job_without_older_versions_may_take_their_pins` in `python/tests/schedulers/test_resuming.py`.

## Cost

None.
