# Ray's memory monitor deleted the stores

## Found by

An independent tester of deployments (a model).

## How it showed

Ray killed reshard's actors along with the job's, and the stores' folders were deleted inside the `with` block.

## Cause

The end of an actor's pipe was taken for the end of the job.

## Fix

An actor only starts the node. The node's standard input is a connection from the driver, so an actor's death is nothing to it. [A
job's end](../a-jobs-end.md) has the rule.

## Test

`test_a_job_brings_a_cluster_that_outlives_a_node_and_leaves_nothing` in `python/tests/stacks/test_ray.py` kills every actor.

## Cost

One more port on each host while the cluster starts. If the driver's host vanishes, the nodes run for two more hours, and leave
their folders.
