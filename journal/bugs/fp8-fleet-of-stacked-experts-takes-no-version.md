# A fleet with stacked FP8 experts took no version

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

vLLM served an FP8 Qwen3-VL-MoE, and the trainer gave that checkpoint's `quantization_config`. The experts were published in bf16, so the replica refused them.

## Cause

[An earlier fix](fp8-export-loads-stacked-experts-without-scales.md) left every stack plain, even against a given config.

## Fix

A dict that lists its plain layers, as in a `config.json`, says which ones a checkpoint has quantised, so it decides about stacks too. A preset or a config with no list says nothing of the kind, and leaves them plain. So does transformers' object, which is how people write a config by hand.
They also stay plain if loading cuts the stack, or if its module doesn't say that the inputs are its last axis.

A table of families was the other option. vLLM's loader of stacks is the same for all of them, so the table would only have been too short.

**Still open:** when transformers dequantises a checkpoint, as on CPUs, it drops the scales of stacked experts. That holds for the fleet's own checkpoint, and so for the export of a version in its format.
transformers pairs scales only with a tensor named `weight`, so no one version suits both loaders.

## Test

`test_a_checkpoints_list_decides_about_stacks_whose_inputs_are_last` in `python/tests/torch_sync/test_quantised_families.py`. `test_transformers_opens_an_export_whose_config_leaves_stacks_unlisted` there is an expected failure for a dict.

## Cost

A dict that was written by hand, with a list of plain layers, must list `experts` if transformers is to dequantise its export.
