# Megatron's interleaved experts were published scrambled

## Found by

A script that ran megatron-core 0.21's own experts, and compared their outputs with those of the published weights.

## How it showed

With `moe_mlp_glu_interleave_size`, which Blackwell's fused experts need, a publish succeeded. The published experts' outputs differed from Megatron's by 137% of their norm.

## Cause

The setting makes gate and up rows take turns in blocks, while Megatron's sharded state dict still calls them two halves. Our table of names went by that dict.
It was written for release 0.16, which lacks the setting, and it refused only settings that it knew.

## Fix

At first, `reshard.megatron` refused every release but the one that the table was checked against, and any setting which that release lacks.
Then [a recording of Megatron-Bridge's export](../megatron-bridge.md) replaced the table, and interleaved experts are published rightly. Releases that weren't checked are still refused, and so are settings that the bridge doesn't know.

## Test

`test_transformers_computes_megatrons_logits_with_interleaved_experts` and `test_unchecked_releases_settings_and_parameters_are_refused`.

## Cost

Each new release of megatron-core or Bridge is refused until it has been checked.
