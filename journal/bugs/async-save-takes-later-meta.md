# An asynchronous checkpoint had the next step's `meta`

## Found by

An independent tester of the clients (a model).

## How it showed

The trainer updated the dict that it had given as `meta` in each step, and a checkpoint of step 1 said 2.

## Cause

The saving thread encoded the dict, after the trainer had gone on.

## Fix

Each save takes a copy when it is called. The first version of that [let one rank raise alone](bad-meta-on-one-rank-stalls-save.md).

## Test

`test_a_save_has_the_meta_of_when_it_was_called`, in `python/tests/torch_sync/test_checkpoint_steps.py`.

## Cost

None.
