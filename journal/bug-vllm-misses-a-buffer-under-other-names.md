# vLLM takes a version that lacks a buffer, under other names than its checkpoint's

## Found by

A developer (a model), while fixing [the case of equal names](bug-vllm-takes-version-without-buffers.md).

## How it showed

A GLM4-MoE version lacked one of its two routers' `e_score_correction_bias`, and a layerwise update took it without an error. The engine had
a dummy start, from a checkpoint whose names were given another prefix. A direct update refused it.
A Gemma 4 without one `layer_scalar` was refused under other names too.

## Cause

Only the checkpoint's names tell which buffers a version needs. Under other names, the check compares the last two parts of each,
and another layer's buffer has the same.

## Fix

Open. None has been tried. The check could count the names with each ending, or compare them after vLLM has mapped them to its own.

## Test

The expected failure `test_a_version_without_a_buffer_is_refused_under_other_names`, in `python/tests/stacks/test_vllm_engine.py`.
