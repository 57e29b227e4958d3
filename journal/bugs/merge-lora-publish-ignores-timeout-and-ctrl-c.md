# With `merge_lora`, `publish` ignores its timeout and Ctrl-C

## Found by

An independent tester of the PyTorch and JAX connectors (a model).

## How it showed

With one rank paused, `publish(timeout=2)` was blocked after 25 s, and still after Ctrl-C.

## Cause

The merge gathers the adapter on the job's group.

## Fix

None yet: this is open. Nothing was tried, for lack of time. The values should be exchanged on reshard's own group,
within the vote.

## Test

`test_a_publish_makes_no_collective_on_the_jobs_group` in `python/tests/torch_sync/test_collectives.py`, an expected
failure. It shows the cause.

## Cost

None yet.
