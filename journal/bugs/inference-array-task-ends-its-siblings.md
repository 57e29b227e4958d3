# One task of an inference array ended its siblings

## Found by

An independent tester of the operator's recipes (a model).

## How it showed

One task's normal end killed the others' workers and stagers. Every job also left its stagers' folders.

## Cause

`inference.sbatch` had [the other script's `scancel`](slurm-array-task-deletes-its-siblings-clusters.md), and deleted nothing.

## Fix

Each host's stager has a step of its own, which ends at a line of input and then deletes its folder.

## Test

`test_an_inference_job_keeps_its_stagers_through_a_warning_and_then_stops_them_cleanly` in
`python/tests/schedulers/test_slurm.py`. It replaces a test whose `srun` and `scancel` were stand-ins.

## Cost

One `srun` process for each host.
