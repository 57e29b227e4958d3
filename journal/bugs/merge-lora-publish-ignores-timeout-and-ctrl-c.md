# With `merge_lora`, `publish` ignores its timeout and Ctrl-C

## Found by

An independent tester of the PyTorch and JAX connectors (a model).

## How it showed

With one rank paused, `publish(timeout=2)` was blocked after 25 s, and still after Ctrl-C.

## Cause

The merge gathers the adapter on the job's group.

## Fix

It is gathered [within votes](../publishing-through-votes.md), each of which keeps the timeout and can be interrupted.

## Test

`test_a_publish_makes_no_collective_on_the_jobs_group` and `test_a_rank_that_leaves_a_publish_fails_the_others_and_all_recover`, in `python/tests/torch_sync/test_collectives.py`.

## Cost

See [the other bug of that cause](merge-lora-strands-ranks-when-one-fails.md).
