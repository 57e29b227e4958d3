# SGLang drops the scales of Llama's FP8 blocks

## Found by

Our sweep of the presets through the engines' loaders.

## How it showed

SGLang 1.0.1 loads the `fp8-block` export of Llama, Mistral, Ministral, Phi-3 and Llama 4's text model with its scales unset. It raises nothing.

## Cause

Its loader for Llama renames every `weight_scale_inv` to `weight_scale`, while its layers for blocks have only the first name. No tensor's name can reach them, so it misreads any such checkpoint, transformers' own too. Its second loader does the same.

## Fix

The connector refuses such an engine, and names `fp8-channel`, which loads rightly. **A server that runs without the connector still misreads the export,** and that fix belongs in SGLang.

| Other option | Why not |
|---|---|
| Refuse the preset for these families | vLLM and transformers read it rightly, and Llama is the commonest family. |
| Write their blocks as `compressed-tensors` | It renames the scales under running fleets, and transformers then needs another package. We didn't try it. |

## Test

`test_the_connector_refuses_dropped_scales_and_loads_packed_ones`, in `python/tests/stacks/test_sglang_presets.py`.

## Cost

Those families are served in SGLang with `fp8-channel`.
