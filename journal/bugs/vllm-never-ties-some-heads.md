# A tied GLM4-MoE or Jamba was refused by vLLM, or served with a head of no version

## Found by

An independent tester of the PyTorch and vLLM adapters (a model), as a lead.

## How it showed

The update raised that the version has no `lm_head.weight`. A direct reload under vLLM 0.36 that had started from a checkpoint
without the head took the version, and never wrote the head.

## Cause

vLLM's classes for these models ignore `tie_word_embeddings`, and a tied checkpoint leaves the head out. The embedding stood in
for the head only if the engine's checkpoint stored both.

## Fix

It also stands in if the config ties them and the model's `lm_head.weight` is shared with no other layer. Until its first
update, such an engine has whatever vLLM left in the head.

## Test

`test_a_head_that_vllms_model_never_ties_takes_the_embedding`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

None.
