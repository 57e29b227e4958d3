# After a dummy start, vLLM served a version that lacked the head's bias

## Found by

An independent tester of the clients (a model).

## How it showed

A Phi ran with `--model-impl transformers --load-format dummy`. Its first version had no `lm_head.bias`, which the
checkpoint has. The update succeeded, and the answers weren't the trainer's. A start from the files refused it.

## Cause

The checkpoint's bias was missed only if the head had one. That back end makes it when a load brings it.

## Fix

It is also missed if the head would get it from a load.

## Test

`test_a_dummy_head_needs_its_checkpoints_bias_from_the_start` in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

None.
