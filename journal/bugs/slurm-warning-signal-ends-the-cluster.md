# Slurm's warning before the time limit ended the cluster

## Found by

An independent tester of deployments (a model).

## How it showed

With `--signal=USR1@N`, every node died just before the trainer's last save.

## Cause

Slurm signals every step, and the nodes had no handler. With TERM they deleted their folders.

## Fix

`job node --until-input-ends` ignores such signals, and so does its node. The script passes a signal that is sent to it
alone on to the command. [A job's end](../a-jobs-end.md) has the rule.

## Test

`test_only_the_jobs_script_ends_its_nodes` in `python/tests/schedulers/test_slurm.py`.

## Cost

SIGINT is left for the node's clean stop, so `--signal=INT` can make the nodes restart.
