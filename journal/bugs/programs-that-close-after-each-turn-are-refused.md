# Programs that closed their writers after each turn were refused

## Found by

An independent tester of the fixes to room and writers (a model). Its second script, `jax_job_that_closed_its_publisher_is_refused`, had the same cause.

## How it showed

Two programs each fetched the other's version, and published the next inside a `with`. One got `"launch_replaced"` within a few turns.
So did a JAX job whose two processes had closed their `Publisher` 0.3 s apart.

## Cause

[An earlier fix](woken-single-rank-takes-the-model-back-after-a-wait.md) counted a close only if the writer hadn't heard that its group had ended.
But the next program opens at the commit, while the first still waits for the saving. And a fellow rank's close ends the group too.

## Fix

That condition is gone. Only the caller's own calls decide.

## Test

`test_single_ranks_that_close_their_writers_may_take_turns` in `python/tests/test_succession.py`.

## Cost

A woken trainer that closes its writer with no error always takes its model back, where it did so about half the time.
