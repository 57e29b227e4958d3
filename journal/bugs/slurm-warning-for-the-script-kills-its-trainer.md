# Slurm's warning for the script killed its trainer

## Found by

A tester of the deployments (a model), under a real Slurm.

## How it showed

With `--signal=B:USR1`, a command that traps the signal and waits for `srun` lost its trainer before the last save.

## Cause

The script passed a warning on to the command's whole process group, and `srun` passed it on to its tasks.

## Fix

Only the command gets it, as only the batch shell does from Slurm. A cancelled job's SIGTERM still reaches the command's children.

## Test

`test_only_the_jobs_script_ends_its_nodes` in `python/tests/schedulers/test_slurm.py`.

## Cost

A wrapper that wants its child warned must pass the signal on, or `exec` the child.
