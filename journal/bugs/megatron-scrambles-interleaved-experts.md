# Megatron's interleaved experts were published scrambled

## Found by

A script that ran megatron-core 0.21's own experts, and compared their outputs with those of the published weights.

## How it showed

With `moe_mlp_glu_interleave_size`, which Blackwell's fused experts need, a publish succeeded. The published experts' outputs differed from Megatron's by 137% of their norm.

## Cause

The setting makes gate and up rows take turns in blocks, while Megatron's sharded state dict still calls them two halves. Our table of names went by that dict.
It was written for release 0.16, which lacks the setting, and it refused only settings that it knew.

## Fix

`reshard.megatron` refuses every release but the one that the table was checked against, and any setting that this release lacks.

## Test

`test_other_architectures_are_refused`.

## Cost

Newer releases of megatron-core are refused.
