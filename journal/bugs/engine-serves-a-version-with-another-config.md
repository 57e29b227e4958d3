# An engine served a version with another config

**Fixed.** An independent tester of the guides' recipes (a model) found it.

## How it showed

A version with a `rope_theta` of 1e6 loaded into an engine with 1e4, which was ready and 1.11 off the trainer.

## Cause

No engine read the version's `config.json`.

## Fix

vLLM and SGLang compare it with their own for every version, and name the setting that differs. [The decision](../what-fits-an-engine.md) has the options.

## Test

`test_each_versions_config_is_compared_though_its_tensors_are_as_before`, in `python/tests/stacks/test_vllm_fit.py`. `test_a_version_whose_config_computes_otherwise_is_refused`, in `python/tests/stacks/test_sglang.py`.

## Cost

Each rank takes a lease and reads that one file from a store for each version that has it, while the engine serves.
