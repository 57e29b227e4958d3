# With `merge_lora`, one rank's failure aborts the job

## Found by

An independent tester of the PyTorch and JAX connectors (a model).

## How it showed

One rank raised, and began the guide's recovery. Its `all_reduce` paired with the other rank's merge, and gloo aborted
both.

## Cause

The merge gathers the adapter on the job's group, before any vote.

## Fix

The ranks vote first, and then gather the adapter [within further votes](../publishing-through-votes.md), on reshard's own group.

## Test

`test_a_publish_makes_no_collective_on_the_jobs_group` and `test_a_rank_that_leaves_a_publish_fails_the_others_and_all_recover`, in `python/tests/torch_sync/test_collectives.py`.

## Cost

The adapter crosses gloo and not the job's back end, and each rank has its layers' adapter whole on the host during a publish. It wasn't timed.
Ranks that merge must be at one step, and `group` must have all ranks over which the LoRA is sharded.
