# vLLM refused a pipeline's stage whose layers were all frozen

## Found by

A tester (a model), who ran FP8 versions through vLLM's loaders on two stages. Release 0.6 has the same code, and plain versions take it too.

## How it showed

With the first of two layers frozen, the first stage refused each version: it "declares ['model.layers.0'] frozen, but not 'model.layers.1.input_layernorm.weight'".

## Cause

A module counts as frozen if all its weights on this rank are, so that a tied head is. On that stage this held for the list of all layers, of which the version has the other stage's.

## Fix

A module that has both a frozen part and a tensor of the version in it is not frozen as a whole.

## Test

`test_a_pipelines_stage_may_have_only_frozen_layers`.

## Cost

None.
