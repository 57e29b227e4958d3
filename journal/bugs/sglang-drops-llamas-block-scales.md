# SGLang drops the scales of Llama's FP8 blocks

## Found by

Our sweep of the presets through the engines' loaders.

## How it showed

SGLang 1.0.1 loads the `fp8-block` export of Llama, Mistral, Ministral 3, Phi-3 and Llama 4's text model with its scales unset. It raises nothing.

## Cause

Its loader for Llama renames every `weight_scale_inv` to `weight_scale`, while its layers for blocks have only the first name. No tensor's name can reach them, so it misreads any such checkpoint, transformers' own too. Its second loader does the same.

## Fix

For the families that SGLang gives to that loader, `fp8-block` writes the same codes and scales as `compressed-tensors`, whose scales are called `weight_scale`. transformers, vLLM and SGLang all read that rightly, and vLLM now also starts from Mistral 3's blocks.
The families come from SGLang's source: each class that inherits the loader or passes tensors to it. Llama 4's text model is refused, since transformers opens none of its `compressed-tensors`.

A config that the caller or a server gives keeps its method, so a fleet of vLLM that started from such a checkpoint goes on. Its export follows the rule that stacked experts already had: weights whose scales a loader would drop are written in bf16, unless the operator asks for them `--as-stored`. Our connector refuses an SGLang that has started from the stored form.

| Other option | Why not |
|---|---|
| Only have the connector refuse | This was our first fix. A server without the connector still loaded our export as another model. |
| Refuse the preset for these families | vLLM and transformers read it rightly, and Llama is the commonest family. |
| `compressed-tensors` for every family | SGLang's back end for transformers takes none, as Ministral showed in the sweep. Every user of the preset would need a new export. |
| Refuse a caller's config for these families | A fleet of vLLM that serves such a checkpoint could take no version. |
| A key in the config that only SGLang reads, and fails on | The export would still not serve there, even once SGLang is fixed. |

## Test

`python/tests/stacks/test_sglang_presets.py`, `test_only_a_preset_gives_llamas_scales_the_name_that_sglang_reads`, and `test_a_llama_whose_scales_sglang_would_drop_is_exported_plain`. The families whose code comes with their checkpoints were read, and not run.

## Cost

Engines that started from an older export of these families refuse the preset's versions, and name the config to give. transformers needs the package `compressed-tensors` to open the export.
