# An FP8 publish that is interrupted after its vote aborts the job

## Found by

An independent tester of the PyTorch and JAX connectors (a model).

## How it showed

One rank got SIGINT now and then. Within five interruptions the other entered a collective alone, and gloo aborted.

## Cause

A signal is put off only until the vote ends, and the blocks' maxima are exchanged after that, on the job's group.

## Fix

None yet: this is open. Nothing was tried, for lack of time. The values should be exchanged on reshard's own group,
within the vote.

## Test

`test_a_publish_makes_no_collective_on_the_jobs_group` in `python/tests/torch_sync/test_collectives.py`, an expected
failure. It shows the cause.

## Cost

None yet.
