# With `merge_lora`, one rank's failure aborts the job

## Found by

An independent tester of the PyTorch and JAX connectors (a model).

## How it showed

One rank raised, and began the guide's recovery. Its `all_reduce` paired with the other rank's merge, and gloo aborted
both.

## Cause

The merge gathers the adapter on the job's group, before any vote.

## Fix

None yet: this is open. Nothing was tried, for lack of time. The values should be exchanged on reshard's own group,
within the vote.

## Test

`test_a_publish_makes_no_collective_on_the_jobs_group` in `python/tests/torch_sync/test_collectives.py`, an expected
failure. It shows the cause.

## Cost

None yet.
