# A layerwise update after a dummy start lost the head's bias

## Found by

An independent tester of the adapters (a model).

## How it showed

Phi ran with `--model-impl transformers`, `--load-format dummy` and a layerwise reload. A send succeeded, and the engine died at its next request.

## Cause

That back end gives its head a bias only when a load brings one. The layerwise reload then put the layer's earlier tensors back, and so deleted it.

## Fix

If the version has that bias and the head lacks it, the head gets one of zeros before the reload begins. vLLM's own models are left alone, since for them such a version is another model.

## Test

`test_a_layerwise_update_gives_a_dummy_head_its_bias` in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

None.
