# Only some matrices of a layer's experts are quantised

## Found by

Loading mixtures in four bits with vLLM's loaders, at sizes that aren't multiples of a block.

## How it showed

Each expert's `gate_proj` and `up_proj` were packed and its `down_proj` was plain, while the config listed all of the layer's experts as plain. vLLM failed on the export with "has no parameter 'w13_weight_packed'".

## Cause

Experts stayed plain together only if a loader was known to misread one. A matrix could also stay plain because its rows had no form in four bits or MXFP8, or because the caller's config ignored it.

## Fix

If any matrix of a layer's experts stays plain, for whatever reason, all do.

## Test

`test_a_layers_experts_stay_plain_together`.
