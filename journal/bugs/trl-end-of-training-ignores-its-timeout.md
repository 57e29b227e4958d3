# The end of TRL's `train()` ignored its timeout

## Found by

An independent tester of the connectors' fixes (a model).

## How it showed

With `timeout=20`, `copies=3` and one of three stores down, `train()` still blocked after 100 s.

## Cause

The wait until the last version is saved wasn't given the timeout. verl uses the same wait.

## Fix

It gets the timeout, and raises `Timeout`. Returning would tell the caller that the trained model is saved.

## Test

`test_the_wait_for_the_trained_model_has_the_trainers_timeout`, in `python/tests/stacks/test_trl.py`.

## Cost

A script that calls `save_model` after `train()` must catch `Timeout` to get there while the cluster can't save.
