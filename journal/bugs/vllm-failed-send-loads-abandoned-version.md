# A failed send loaded the version that a dead trainer had left

## Found by

An independent tester of the clients (a model).

## How it showed

A trainer died in mid-update, and its successor's `send_weights` failed. The server then had the dead trainer's version,
under the number of the one before.

## Cause

The successor ended the open update by finishing it, which loads it and sets no number.

## Fix

It takes the open update over, and gives it its own version.

## Test

`test_a_failed_send_does_not_load_what_a_dead_trainer_left_open`, in `python/tests/stacks/test_vllm_server.py`.

## Cost

None.
