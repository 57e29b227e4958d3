# The death of slurmd ended a live job

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

Only slurmd died on the first host. The second deleted the other folders and requeued the job, and the command could no longer read.

## Cause

The takeover took a host that Slurm calls down for one whose command has ended.

## Fix

No host takes over, since none can tell a dead command from one that it can't reach. Only the job's script deletes folders.

## Test

`test_a_job_is_archived_and_cancelled_if_its_first_host_is_lost_but_not_if_only_slurm_says_so` in `python/tests/schedulers/test_finishing.py`.

## Cost

[A job that loses its first host](slurm-job-hangs-after-losing-its-first-host.md) leaves its folders.
