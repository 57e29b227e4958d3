# vLLM took a version that lacked a buffer, under other names than its checkpoint's

## Found by

A developer (a model), while fixing [the case of equal names](vllm-takes-version-without-buffers.md).

## How it showed

A GLM4-MoE version lacked one of its two routers' `e_score_correction_bias`, and a layerwise update took it without an error. The engine had
a dummy start, from a checkpoint whose names were given another prefix. A direct update refused it.

## Cause

Only the checkpoint's names tell which buffers a version needs. Under other names, the check compared the last two parts of each,
and another layer's buffer has the same. The checks of shapes, fused parts, biases and scales saw nothing under other names either.

## Fix

Before all those checks, each of the checkpoint's stacks of layers gets the prefix that it has in the version. Two stacks are paired if
neither prefix occurs on the other side, and they share over half of the smaller one's names from the layer's number on. Pairs with more equal shapes go first,
and each stack is paired once. So a vision tower that the version lacks isn't taken for its text model.

Names that also differ after the layer's number are still compared only by their last two parts.

## Rejected

Counting the names with each ending would refuse correct versions, since GLM's checkpoints have a layer for speculation that trainers lack.
vLLM's own mapping of names is inside many of its loaders, where it can't be asked.

## Test

`test_a_version_without_a_buffer_is_refused_under_other_names` in `python/tests/stacks/test_vllm_tensors.py`, and `test_vllm_prefixes.py` beside it.

## Cost

One pass over the names when an engine meets new tensors.
