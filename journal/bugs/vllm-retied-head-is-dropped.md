# vLLM took a version with another head, if its tied checkpoint stored the head too

## Found by

An independent tester of the clients (a model).

## How it showed

A LoRA on `lm_head` was merged and published. The server reported the version, and computed with the embedding as its head.

## Cause

The check of tied heads believed the config. For such a checkpoint vLLM unties the config, loads both tensors, and ties
the model again.

## Fix

The model is asked too: a head that is only a second name of a parameter is tied.

## Test

`test_a_head_is_compared_although_the_checkpoint_stores_it_too`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

None.
