# One host's reboot ended every node of a Slurm job

## Found by

An independent tester of deployments (a model).

## How it showed

A host crashed and came back 20 s later. `srun` killed the nodes on the sound hosts, and nothing was archived.

## Cause

All nodes were tasks of one step, which `srun` aborts when one host's stream is reset, despite `--no-kill`.

## Fix

Each host has a step of its own. The script starts a step again when it dies, and the node goes back to its folder. A host whose
folder is gone stays out, since new folders on most voters would found the cluster again. [A job's end](../a-jobs-end.md) has the
rule.

## Test

`test_only_the_jobs_script_ends_its_nodes` in `python/tests/schedulers/test_slurm.py` kills one host's step.

## Cost

One `srun` process for each host, on the first host.
