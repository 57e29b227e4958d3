# vLLM refused every version of a BERT

## Found by

An independent tester of the vLLM adapter (a model).

## How it showed

An embedding server of a stock MiniLM checkpoint refused each update, for lack of `embeddings.position_ids`, though the whole module was published.

## Cause

Our fix for [a version without buffers](vllm-takes-version-without-buffers.md) asks for every buffer that the checkpoint and vLLM's model share. Older
checkpoints store this constant, and transformers no longer puts it in a state dict.

## Fix

That one name is left out of the check, and a direct reload is told that it is loaded, since vLLM would miss it too. vLLM's BERT and RoBERTa never read it. Leaving out all buffers of integers was the other option, but some of those
are tables that a model computes with.

The test then showed a second refusal. BERT has two types of tokens, so a second rank has no row of their embedding, and no box was planned for it. Such a
parameter now counts as written.

## Test

`test_a_version_needs_no_constant_that_only_older_checkpoints_store` in `python/tests/stacks/test_vllm_tensors.py`. It shows the second refusal under vLLM 0.34.

## Cost

None.
