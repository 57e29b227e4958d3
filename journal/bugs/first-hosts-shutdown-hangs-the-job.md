# A quick shutdown of the first host hangs a Slurm job

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

All of that host's processes got SIGTERM, and SIGKILL 1 s later. 70 s after Slurm had called it down, the job was running with no nodes and nothing archived. The folders stayed.

## Cause

Each `srun` answers SIGTERM by killing its step, and `--no-kill` keeps the job. The takeover lived in those steps.

## Fix

The steps that [end a job without its script](slurm-job-hangs-after-losing-its-first-host.md) have no `srun`. The script kills it with SIGKILL as soon as the step runs, and then writes to the step through `sattach`, whose end leaves a step alone. The listeners start the nodes again on their folders, archive, and cancel the job.

The first fix made the listener an orphan of its step. That holds under `proctrack/linuxproc`, but `proctrack/cgroup` kills a step's orphans, and the job still hung there. At first the orphan also kept its step's output open, and Slurm drained the host with "Kill task failed".

Two voters of three that start again elect no leader without the third. So a job of fewer than five hosts is cancelled after 60 s, with its last versions in its folders.

## Test

`test_a_job_is_archived_and_cancelled_if_its_first_host_is_lost_but_not_if_only_slurm_says_so` in `python/tests/schedulers/test_finishing.py`, which kills the steps' orphans itself. It has also passed under `proctrack/cgroup`, which the tests don't use, since cgroups outlast their namespaces.

## Cost

The script needs `sattach`, which comes with `srun`. A job's end takes 4.5 s longer, while Slurm tries to reach the dead `srun`.
