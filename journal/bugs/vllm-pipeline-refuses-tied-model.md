# A vLLM pipeline refused every version of a tied model

## Found by

An independent tester of the clients (a model).

## How it showed

The checkpoint was tied and also stored its head. With two pipeline stages, each update failed for lack of
`lm_head.weight`.

## Cause

vLLM unties such a checkpoint, and can't tie it again across stages. A trainer leaves a tied head out.

## Fix

An engine that vLLM has untied loads the embedding as its head, if the version has none. The test also showed that vLLM
0.34 ties the two after any reload in which they are equal, and would then drop later heads. That is switched off during
an update.

## Test

`test_a_head_that_vllm_has_left_untied_takes_a_tied_versions_embedding`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

None.
