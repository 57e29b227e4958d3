# `iter_weights` asked `keep` twice, and dropped a tensor

## Found by

An independent tester of the clients (a model).

## How it showed

A filter that ticks names off a list lost its first tensor in silence, and `wait_applied` counted the process.

## Cause

The check that `keep` takes some tensor called it, and the read called it again.

## Fix

Its answers are cached for the iteration.

## Test

`test_a_filter_that_ticks_names_off_a_list_loses_none`, in `python/tests/torch_sync/test_halfway.py`.

## Cost

None.
