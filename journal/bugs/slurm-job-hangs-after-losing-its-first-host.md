# A Slurm job that lost its first host kept the others

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Minutes after Slurm had called the host down, the job was running with no command. It had archived 10 of 13 versions, and wasn't requeued.

## Cause

`--no-kill`, with which the job outlasts any other host, also keeps it running without its batch script. Only that script ended the nodes.

## Fix

Open. We had the first host that Slurm still listed run `job finish`, delete the folders and requeue the job. That deleted the versions of live jobs, [with `--batch`](live-job-is-taken-over.md) and [when only slurmd had died](slurmd-crash-ends-a-live-job.md), so it is undone. The hang deletes nothing.

## Test

`test_a_job_that_loses_its_first_host_ends` in `python/tests/schedulers/test_finishing.py` is expected to fail.

## Cost

The job keeps its hosts until it is cancelled or its time is up, and its last versions must be archived by hand.
