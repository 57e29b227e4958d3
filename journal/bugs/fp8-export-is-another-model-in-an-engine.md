# An FP8 export loaded as another model in an engine

## Found by

A tester who compared the engines' loaders with their sources (a model).

## How it showed

SGLang loaded Qwen3-VL's `fp8-block` export without an error, and a weight of its vision tower was 2,363 times the trainer's. vLLM rounded GLM-4V's plain merger to FP8 with no scales. A follower of either engine took further versions.

## Cause

The presets went by what transformers loads. An engine builds some layers plain whatever the config says, and then drops their scales. It knows other layers by names that the config's list lacks.
The connectors refused only a plain weight for an FP8 parameter, and vLLM's didn't for a tensor that its checkpoint had.

## Fix

A preset quantises only the language model, and lists each plain layer in ways that survive an engine's renaming. Both connectors refuse loaders that read a weight's codes and not its scales, or that round a plain weight.
[The journal](../fp8-in-engines.md) has the sweep and the options.

## Test

`test_vllm_loads_each_preset_as_the_trainers_model` and `python/tests/stacks/test_sglang_presets.py`. For vLLM's connector, `test_an_engine_that_drops_its_own_checkpoints_scales_is_refused` and the one after it.

## Cost

Towers stay in bf16, and five families have no preset, or fewer. A version with frozen parts makes a quantised engine rehearse its checkpoint once.
