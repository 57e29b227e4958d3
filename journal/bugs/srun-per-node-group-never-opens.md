# With an `srun` for each node, a group across nodes never opened

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

A group was exactly as large as each node's step, and its ranks waited for each other until their timeout.

## Cause

Each rank took its own step to have started the whole group, and steps differed.

## Fix

Steps of one node are compared only within that node, and a step doesn't count if `WORLD_SIZE` shows others.

## Test

`a_group_across_nodes_gathers_when_each_node_has_an_srun_of_its_size` in `crates/proto/src/attempt.rs`. Slurm's
variables are set by hand there.

## Cost

None.
