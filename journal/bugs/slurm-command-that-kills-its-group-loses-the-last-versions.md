# A command's `kill 0` ended the cluster before its last versions were archived

## Found by

An independent tester of deployments (a model).

## How it showed

A command with `trap 'kill 0' EXIT` left four saved versions unarchived.

## Cause

The command shared a process group with the script and the nodes' `srun`.

## Fix

The command and each host's `srun` have process groups of their own.

## Test

`test_only_the_jobs_script_ends_its_nodes` in `python/tests/schedulers/test_slurm.py`.

## Cost

None.
