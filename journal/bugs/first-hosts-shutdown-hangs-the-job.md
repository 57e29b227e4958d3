# A quick shutdown of the first host hangs a Slurm job

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

All of that host's processes got SIGTERM, and SIGKILL 1 s later. 70 s after Slurm had called it down, the job was running with no nodes and nothing archived. The folders stayed.

## Cause

Each `srun` answers SIGTERM by killing its step, and `--no-kill` keeps the job. The takeover lived in those steps.

## Fix

Open, as is [any loss of the first host](slurm-job-hangs-after-losing-its-first-host.md).

## Test

None of its own. That bug's expected failure shows the hang after a power cut.

## Cost

The job keeps its hosts until it is cancelled or its time is up.
