# The config didn't list Granite's plain experts

**Fixed.** An independent tester of real model families and engines (a model) found it.

## How it showed

vLLM started from an `fp8-block` export of GraniteMoE, and its answers were 0.26 from those of transformers.

## Cause

The checkpoint calls the stacks `input_linear.weight` and `output_linear.weight`. They counted as no matrices, so they were neither quantised nor listed. vLLM makes FP8 experts unless the config lists `block_sparse_moe.experts`.

## Fix

Every plain weight of two or three axes is listed under its checkpoint's name, its module's name and, for experts, the name that engines use. [The decision](../what-is-quantised.md) has the whole rule.

## Test

`test_plain_experts_are_listed_as_engines_call_them`, in `python/tests/torch_sync/test_quantised_families.py`.

## Cost

A longer list in `config.json`.
