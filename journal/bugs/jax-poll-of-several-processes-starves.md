# A JAX worker of several processes that polled could starve

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

Four processes polled with `after=` and a timeout of 1 ms. For 3 of 12 versions they got only `Timeout` in 100 polls, though a patient call then took 0.3 s.

## Cause

When the vote timed out, each process that had the version closed it, and began again. So each succeeded in every second poll, and those that were out of step never agreed.

## Fix

It now leaves a vote by the same code as torch's subscriber, which keeps the version for the next poll. A process that catches up with another does so [under its own `after=`](../watches.md), so the next poll continues that too.

## Test

`test_two_processes_that_poll_out_of_step_keep_what_they_have_staged` in `python/tests/jax_sync/test_jax.py`.

## Cost

After a timeout, a process keeps its lease and its staged version for the next call, as any reader does.
