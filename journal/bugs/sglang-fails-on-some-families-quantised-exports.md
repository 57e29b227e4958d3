# SGLang fails to load some families' quantised exports

## Open

SGLang 1.0.1 raises as it loads a preset's export of OLMo, StableLM, Falcon-H1, LFM2-VL or Zaya, and of any family that runs on its back end for transformers. It gives no wrong answer.

## Found by

[The sweep of the engines' loaders](../fp8-in-engines.md), by a model.

## Cause

Those families' code in SGLang builds some layers plain or quantised whatever the config lists.

## What was tried

Leaving such layers plain would leave nothing of OLMo quantised. For Falcon-H1 it once turned SGLang's error into a wrong model in vLLM. Refusing the exports would take them from vLLM and transformers, which load them rightly, to spare SGLang an error.

## Test

`test_sglang_loads_a_quantised_olmo` in `python/tests/stacks/test_sglang_presets.py` is expected to fail.
