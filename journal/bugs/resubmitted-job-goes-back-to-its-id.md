# Each job of a chain went back to the first one's id

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A Slurm job's command submitted its own successor, and the first job got `$RESHARD_JOB_IDS`. Three jobs in a row trained steps 3 to 6, and each superseded the one before.

## Cause

`sbatch` passes on its caller's variables, and the command still had that one.

## Fix

The script unsets it after `job resume`. A requeued job gets it again from Slurm.

## Test

`test_a_job_brings_a_cluster_that_outlives_a_crash_and_leaves_nothing` in `python/tests/schedulers/test_slurm.py`.

## Cost

None.
