# JAX processes that each read their own model never counted

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

Each of a job's two processes fetched a model of its own. Both were listed as `empty`, and `wait_applied(count=1)` timed out.

## Cause

It came with [listing a worker once](jax-worker-counts-once-for-each-process.md). Each process was one rank of all the job's, so each model's reader lacked a rank.

## Fix

A reader's ranks are the processes that gave the same model, and it has the first one's name. Refusing different models was the other option, but 0.5 takes them.

## Test

`test_two_processes_publish_rows_and_fetch_blocks` in `python/tests/jax_sync/test_jax.py`.

## Cost

None. The model's name travels in a vote that was there.
