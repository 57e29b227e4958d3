# A save in torch's saving process didn't wait for a restarting cluster

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

With `AsyncCheckpointerType.PROCESS` and `timeout=60`, a save failed at once with `Unavailable` while the cluster restarted. In a thread it waited and succeeded.

## Cause

Each such save connects anew, and `connect` doesn't wait if every voter refuses the connection.

## Fix

A checkpoint's writer or reader in another process tries to connect until its timeout, which is 30 s by default.

## Test

`test_a_writer_that_connects_anew_waits_for_a_restart_until_its_timeout` in `python/tests/torch_sync/test_checkpoint_saves.py`.

## Cost

With a cluster that stays down, the error comes only after the timeout, or twice that for a first save.
