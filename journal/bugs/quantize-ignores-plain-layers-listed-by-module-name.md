# Layers that a config lists as plain were quantised

## Found by

A model, as a tester of the trainers' clients.

## How it showed

A Qwen2.5-VL's config listed its tower by the modules' names, and the export's image features were off by 4e7. Patterns such as `model.layers.*.self_attn` were missed too, which a CPU hides by dequantising.

## Cause

The list was compared only with the files' names, and only literally.

## Fix

A layer stays plain if the list has it under the files' name or the module's, by any loader's rule. The same rule is applied to the list that reshard itself writes, since transformers also takes a plain `proj` for every `o_proj`.

## Test

`test_a_layer_stays_plain_if_transformers_finds_it_in_the_list`, `test_patterns_match_as_those_of_transformers_do` and `test_no_quantised_layers_name_ends_like_a_plain_ones` in `python/tests/torch_sync/test_quantised_families.py`.

## Cost

None beyond [the checks at opening](../asking-the-loader.md).
