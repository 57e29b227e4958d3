# With `sbatch --export=LIST`, steps got no URL

## Found by

An independent tester of deployments (a model).

## How it showed

The command's `srun` steps found no cluster.

## Cause

Slurm sets `SLURM_EXPORT_ENV` to the list, which limits every later step.

## Fix

Both scripts set it to `ALL`. The job's own environment is already limited to the list.

## Test

`test_only_the_jobs_script_ends_its_nodes` in `python/tests/schedulers/test_slurm.py` submits with a list.

## Cost

None.
