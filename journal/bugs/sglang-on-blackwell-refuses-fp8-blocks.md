# SGLang on Blackwell took no version in FP8 blocks

## Found by

A tester who compared the engines' loaders with their sources (a model).

## How it showed

With Blackwell's branch forced on a CPU, the connector refused the engine's own version with `AssertionError()`.

## Cause

SGLang packs each linear layer's scales into `int32` once, and its updates don't unpack them. Its packing also gives the weight new memory, which a captured graph wouldn't read.

## Fix

The connector gives those layers scales in the checkpoint's shape for the load. It then runs SGLang's requantisation one layer at a time, and copies the result into the old memory.
Leaving the packing to SGLang would keep every old weight beside its new one.

Experts whose scales are packed are refused, with the flag of a runner that doesn't pack them. Their layouts differ by runner, and none can run here.

## Test

`test_the_connector_refuses_dropped_scales_and_loads_packed_ones` compares each tensor and address with a cold start's. It forces the branch on a CPU, and nothing has run on a GPU.

## Cost

The pause includes the requantisation, as a start does.
