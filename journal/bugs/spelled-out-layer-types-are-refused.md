# A config that spelled out its layers' types was refused

## Found by

An independent tester of the trainers' and engines' fixes (a model).

## How it showed

vLLM refused a Llama whose config added `layer_types` with full attention in every layer, though its logits were equal.

## Cause

Since [an earlier fix](engine-serves-a-config-that-only-the-version-has.md), a `hasattr` counts as looking for a setting. The code for masks that all families share has one for `layer_types`.

## Fix

The shared code doesn't count if every layer has the attention that it would give anyway: sliding with a `sliding_window`, chunked with an `attention_chunk_size`, and otherwise full. A family's own code still counts.

## Test

`test_one_side_may_spell_out_the_attention_that_its_layers_have_anyway`, in `python/tests/stacks/test_fleet_settings.py`.

## Cost

None.
