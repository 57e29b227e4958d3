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

That brought the earlier wrong answer back. When transformers dequantises a checkpoint, as on CPUs, it pairs scales only with a tensor named `weight`, so no one set of files suits both loaders.
So the version has the stacks in FP8, and an exported folder has them in bf16. The `Publisher` names them in a small file, with the config that lists them as plain.

| Option | Verdict |
|---|---|
| Publish each expert by itself | transformers has no conversion that stacks this family's experts. |
| Spoil the config for transformers | It rests on what each loader happens to check, and gives no right answer. |
| Refuse the export | A right answer can be had. |
| Dequantise the stacks in the export | Chosen. `--as-stored` keeps them, for an engine that is to follow the model. |

A checkpoint that [no export wrote](reimported-fp8-stacks-export-as-codes.md) has no such note, so it is exported only with `--as-stored`. A single `.safetensors` file has no config, so it needs `--as-stored`.

## Test

`test_a_checkpoints_list_decides_about_stacks_whose_inputs_are_last` and the two after it, in `python/tests/torch_sync/test_quantised_families.py`.
`test_an_engine_takes_fp8_stacks_as_a_cold_start_does`, in `python/tests/stacks/test_fleet_loading.py`, runs vLLM's loaders.

## Cost

The export's experts are twice as large. An engine that starts from it refuses the model's versions, so that use needs `--as-stored` or `--no-weights`, as the export says.
