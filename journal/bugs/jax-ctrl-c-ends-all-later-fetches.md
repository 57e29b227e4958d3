# One Ctrl-C ended all later calls of a JAX process

## Found by

An independent tester of the connectors' fixes (a model).

## How it showed

In 2 of 7 runs, of up to 750 signals each, every later fetch raised `Timeout` though the coordinator was well.

## Cause

A thread makes the calls to JAX's store, and answered through a `Future`. Waiting for one takes its lock in Python code. An interrupt there left it taken, and the thread blocked for good.

## Fix

Each question has a bare lock, which the thread only releases. So the thread never waits for a caller.

## Test

`test_the_coordinator_is_still_asked_wherever_ctrl_c_has_ended_a_question`, in `python/tests/jax_sync/test_jax.py`. It interrupts a question after each built-in call in turn.

## Cost

None.
