# An engine ignored a RoPE setting that only one config had

## Found by

An independent tester of the engines' fixes (a model).

## How it showed

A version's YaRN config had `attention_factor`, and the engine's didn't. vLLM served it, with log-probabilities 1.25
from the trainer's.

## Cause

[The comparison of configs](engine-serves-a-version-with-another-config.md) took only settings that both sides have,
since the class fills in defaults. It fills in none within `rope_parameters`.

## Fix

There, a setting that one side lacks differs.

## Test

`test_each_versions_config_is_compared_though_its_tensors_are_as_before` in `python/tests/stacks/test_vllm_fit.py`.

## Cost

A version that only spells out such a default is refused too.
