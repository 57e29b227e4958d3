# A quick shutdown of the first host hangs a Slurm job

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

All of that host's processes got SIGTERM, and SIGKILL 1 s later. 70 s after Slurm had called it down, the job was running with no nodes and nothing archived. The folders stayed.

## Cause

Each `srun` answers SIGTERM by killing its step, and `--no-kill` keeps the job. The takeover lived in those steps.

## Fix

The listener that [ends a job without its script](slurm-job-hangs-after-losing-its-first-host.md) is an orphan, and so outlives its step under `proctrack/linuxproc`. It starts the nodes again on their folders, archives, and cancels the job. At first it kept its step's output open, and Slurm drained the host with "Kill task failed".

Two voters of three that start again elect no leader without the third. So a job of fewer than five hosts is cancelled after 60 s, with its last versions in its folders.

**What stays open.** `proctrack/cgroup` should kill the listener with its step, and the job would then hang as before. That hasn't been run.

## Test

`test_a_job_is_archived_and_cancelled_if_its_first_host_is_lost_but_not_if_only_slurm_says_so` in `python/tests/schedulers/test_finishing.py`.

## Cost

The listener may outlive the job by about 10 s, or by the rest of its wait for an upload.
