# Four faults in the deployment examples

## Found by

An independent tester of release 0.3.0 (a model), from reading.

## How it showed

systemd gave up on a node after five quick exits. Slurm 22 refused the example's `--gres=none` beside `--gpus-per-node`. The
Kubernetes probes spoke HTTP to a port that the Prometheus recipe makes HTTPS, and the stagers' `emptyDir` had no bound.

## Cause

The examples had not been run with their managers, or together with the other recipes.

## Fix

The unit has no start limit, and the job asks for GPUs with `--gres`. The pods serve and are probed over HTTPS, and a stager has a
volume of its own with `--spill-disk` below its size. The Kubernetes example has still never run on Kubernetes.

## Test

`python/tests/test_deploy.py` has one for each. That of the probes runs the pods' commands.

## Cost

The Kubernetes example needs a certificate.
