# The listener cancelled a job before its nodes had started

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

After the first host's shutdown, the job was cancelled with nothing archived. That host refused connections, or a step took 12 s to start.

## Cause

`status --timeout 60` gives up once each address has failed once. The test's host was dark, and so slow to fail.

## Fix

The listener repeats `status` for 60 s.

## Test

`test_a_job_is_archived_after_a_lost_rack_and_a_shutdown_that_slurm_has_not_noticed` in `python/tests/schedulers/test_finishing.py`.

## Cost

None.
