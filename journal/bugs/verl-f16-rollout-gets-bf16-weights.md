# verl's f16 replicas got weights that were rounded to bf16

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

With `actor_rollout_ref.rollout.dtype=float16`, a sync without any training left 1,490,116 of a replica's 1,703,936 elements of matrices unlike a cold start's.
All were bf16 values. Nothing raised.

## Cause

The trainer cast f32 matrices to its checkpoint engine's `rollout_dtype`. verl never sets that from `rollout.dtype`, so it was always the default, bf16.

## Fix

Before the first sync, the first rank asks the replicas' workers for their dtype, and tells the other ranks. If the replicas differ, nothing is cast.
A `rollout_dtype` that the user gives in `engine_kwargs` still counts. TRL's adapter already asked its server.

## Test

`test_matrices_are_stored_in_the_dtype_that_the_replicas_name` in `python/tests/stacks/test_verl.py`. `test_one_line_has_a_replica_follow_the_trainer` asks a real replica over Ray.

## Cost

One call to the replicas and one vote, whenever verl gives the trainer new replicas.
