# SGLang's update frees a tensor that its graphs read

## Found by

A model, as a tester.

## How it showed

With kernels stubbed, each update made the SwiGLU limit of TRT-LLM's experts anew, and the old memory was freed. No graph was captured, so its read is inferred.

## Cause

SGLang's processing after a load assumes a cold start, and the connector compared only values.

## Fix

Each tensor that an update replaces is copied into its old memory, and points there again. With graphs, one whose shape or dtype has changed fails the load, by name, and one that the first update drops is kept alive.

## Cost

Two walks of the model in each of SGLang's own updates, and none in a map's. A replaced tensor exists twice until that update ends.

## Test

`test_a_tensor_that_each_update_makes_anew_keeps_its_address` in `test_sglang_live.py`.
