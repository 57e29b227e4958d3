# Every update of a tied Gemma 2 or BLOOM raised

## Found by

An independent tester of the connectors (a model).

## How it showed

A module as the source has `lm_head.weight` as a second name of the embedding. vLLM's loaders for these models refused
it.

## Cause

The adapter gave vLLM every name in the version, and a checkpoint has no such name.

## Fix

Of several names for one tensor, those that vLLM's model has no parameter of its own for are left out. Leaving out every
alias would starve an untied server of its head, and the head may as well be the name that is stored.

## Test

`test_a_tied_head_that_vllms_model_lacks_is_left_out`, in `python/tests/stacks/test_vllm_engine.py`.

## Cost

None.
