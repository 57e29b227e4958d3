# A tied vLLM server dropped a trained head

## Found by

An independent tester of the clients of release 0.4.0 (a model).

## How it showed

A LoRA on the head or the embedding of a tied model unties the two. The server skipped the version's `lm_head`, and
sampled from another policy than the trainer's.

## Cause

vLLM's loaders skip that name in a tied model, and nothing compared it with the embedding.

## Fix

Each rank also stages its share of the rows of both, and `update_weights` refuses a version in which they differ.
Refusing every head that is stored by itself would end trainers whose exports yield a tied tensor twice.

## Test

`test_a_version_that_vllms_loaders_would_take_in_part_is_refused`, in `python/tests/stacks/test_vllm_engine.py`.

## Cost

Only for such versions: host memory for those rows, and their comparison in each update.
