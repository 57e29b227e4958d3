# A frozen embedding is refused for a draft's sake

## Found by

A walk through sleeps, rollbacks and frozen parts, with a draft that has an embedding of its own.

## How it showed

SGLang refused a version that had all MTP layers and declared `model.embed_tokens` frozen: it had "no tensor for the engine's 'model.embed_tokens.weight'".

## Cause

On a pipeline's last stage the draft has a copy of the embedding. Its check took that for one of its own layers.

## Fix

A draft's copy of an embedding or a head that the version leaves out as frozen counts as shared. It needs no tensor, and stays as it is.

## Test

`test_a_drafts_copy_of_a_frozen_embedding_stays`, and for vLLM `test_the_last_stage_of_a_pipeline_loads_the_draft`.
