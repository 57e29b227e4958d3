# A `state_dict()` that raised on one rank mixed later saves

## Found by

An independent tester of the connectors (a model).

## How it showed

A data loader's `state_dict()` raised once on rank 0, and the trainer went on. Every later checkpoint held two steps.

## Cause

The writer counted the failures that it saw. torch gathers the state before it calls any documented hook, so this one
went unseen.

## Fix

Calls are counted, and not failures: a save is missed unless the ranks agreed on it. The writer learns of a call when
torch tests whether it was given one, which comes before the state is gathered. See [Seeing a save
begin](../seeing-a-save-begin.md).

## Test

`test_a_state_that_one_rank_fails_to_gather_mixes_no_steps`, in `python/tests/torch_sync/test_checkpoint_steps.py`.

## Cost

Saves under an old id are refused until one has a new id, as after any other failure on some ranks. The back end relies
on more of torch's private names.
