# `wait_applied` counted a JAX worker once for each of its processes

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

Two workers had two processes each, and only one had fetched. `wait_applied(count=2)` returned that one's name twice.

## Cause

Each process listed itself as a reader of its own.

## Fix

They list themselves as the ranks of one group, with process 0's name and a number that it draws. Keeping apart the processes that give different names was rejected: a name with the host's in it would still count once for each host.

## Test

`test_two_processes_publish_rows_and_fetch_blocks` in `python/tests/jax_sync/test_jax.py`.

## Cost

One more vote when a `Subscriber` opens.
