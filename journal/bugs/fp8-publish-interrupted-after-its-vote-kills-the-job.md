# An FP8 publish that is interrupted after its vote aborts the job

## Found by

An independent tester of the PyTorch and JAX connectors (a model).

## How it showed

One rank got SIGINT now and then. Within five interruptions the other entered a collective alone, and gloo aborted.

## Cause

A signal is put off only until the vote ends, and the blocks' maxima are exchanged after that, on the job's group.

## Fix

The maxima are exchanged [within a vote](../publishing-through-votes.md). A rank that leaves a publish at any point says so in the next roll.

## Test

`test_a_publish_makes_no_collective_on_the_jobs_group` and `test_a_rank_that_leaves_a_publish_fails_the_others_and_all_recover`, in `python/tests/torch_sync/test_collectives.py`.

## Cost

One more vote in each such publish, and the maxima cross gloo on the host. It wasn't timed.
