# A layerwise update kept Exaone-MoE's old router bias

## Found by

An independent tester of the PyTorch and vLLM fixes (a model).

## How it showed

Each send of a `ModuleSource` succeeded, and the server went on choosing experts with its first `e_score_correction_bias`.

## Cause

The module has another name for it than the checkpoint, and vLLM's loader passes over an unknown name that ends in `_bias`. A layerwise reload keeps
no record of that parameter, so our check didn't see it.

## Fix

The loader must [say that it has loaded](vllm-layerwise-takes-a-version-without-a-log.md) such a parameter. An engine without its checkpoint's files
asks that for every bias. The trainer now also [sends the checkpoint's names](vllm-module-source-has-other-names.md), so this send loads whole.

## Test

`test_a_layerwise_update_whose_router_bias_the_loader_passes_over_raises`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

None.
