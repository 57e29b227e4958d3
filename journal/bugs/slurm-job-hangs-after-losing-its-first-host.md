# A Slurm job that lost its first host kept the others

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Minutes after Slurm had called the host down, the job was running with no command. It had archived 10 of 13 versions, and wasn't requeued.

## Cause

`--no-kill`, with which the job outlasts any other host, also keeps it running without its batch script. Only that script ended the nodes.

## Fix

The script sends a line every 2 s to a listener on the job's last host, and starts a new one on another host if that step dies. After 10 s of silence, the listener runs `job finish --keep-open`. If Slurm has also taken the script's host from the job, it archives once more and cancels the job. It deletes no folder and doesn't mark the job as finished, so a mistake loses no saved version.

An earlier fix had the first host that Slurm still listed run `job finish`, delete the folders and requeue the job. That deleted the versions of live jobs, [with `--batch`](live-job-is-taken-over.md) and [when only slurmd had died](slurmd-crash-ends-a-live-job.md), and was undone.

The listener at first gave way to any other listener's step. Slurm goes on listing the steps of a lost host, so now only a later step counts.

**What stays open.** Nothing ends a job that loses both of those hosts at once. A listener on every host would double the first host's `srun` processes.

## Test

`test_a_job_is_archived_and_cancelled_if_its_first_host_is_lost_but_not_if_only_slurm_says_so` in `python/tests/schedulers/test_finishing.py`. `test_something_ends_a_job_that_loses_its_first_and_last_hosts_at_once` there is expected to fail.

## Cost

One more step for each job. The job is cancelled, not requeued, and somebody must delete its folders. A live command is cancelled if both Slurm and the listener have lost touch with its host.
