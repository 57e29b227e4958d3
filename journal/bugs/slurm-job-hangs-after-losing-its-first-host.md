# A Slurm job that lost its first host kept the others

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Minutes after Slurm had called the host down, the job was running with no command. It had archived 10 of 13 versions, and wasn't requeued.

## Cause

`--no-kill`, with which the job outlasts any other host, also keeps it running without its batch script. Only that script ended the nodes.

## Fix

The script sends a line every 2 s to a listener on each of the other hosts. After 10 s of silence, a listener starts its host's node if that has ended, and runs `job finish --keep-open`. If Slurm has also taken the script's host from the job, it archives once more, and cancels the job unless the script has been heard meanwhile. It deletes no folder and doesn't mark the job as finished, so a mistake loses no saved version. A listener whose own host Slurm has given up ends.

An earlier fix had the first host that Slurm still listed run `job finish`, delete the folders and requeue the job. That deleted the versions of live jobs, [with `--batch`](live-job-is-taken-over.md) and [when only slurmd had died](slurmd-crash-ends-a-live-job.md), and was undone.

The next had one listener, on the last host, which the script moved when its step died. Nothing ended a job that lost both of those hosts at once.

One step for all listeners wasn't built. They would share one stream of input, which a lost host could stall, and would then all take a live script for a silent one.

## Test

`test_a_job_is_archived_and_cancelled_if_its_first_host_is_lost_but_not_if_only_slurm_says_so` in `python/tests/schedulers/test_finishing.py`. One of its jobs loses its first and last hosts at once.

## Cost

One more step for each host, and a shell and an `sattach` for it on the first. The job is cancelled, not requeued, and somebody must delete its folders. A live command is cancelled if both Slurm and one of the listeners have lost touch with its host.
A job that loses its first host [before any listener runs](job-that-loses-its-first-host-at-its-start-stays.md) still keeps the others.
