# SGLang refuses every FP8 version on Ampere, and blames the version

## Found by

A model, as a tester.

## How it showed

With Marlin's kernel stubbed, even the version that the engine had started from was refused for a tensor's shape.

## Cause

On a GPU without FP8, SGLang repacks each weight for Marlin into a parameter with no loader, and deletes its scales. Its own updates fail there too.

## Fix

The refusal names Marlin and the way out, and the guide lists it. The engine still takes no version. To take one it would need all layers in the checkpoint's form beside the packed ones that its graphs read, which is twice the weights on the GPU, since a loader fills all layers before any is processed.

## Test

`test_an_engine_that_has_packed_its_weights_for_marlin_says_so` in `test_sglang_live.py`.
