# A layerwise reload zeroed the embedding of a tied model whose head has a bias

## Found by

An independent tester of the PyTorch and vLLM adapters (a model).

## How it showed

A server of a tied Phi took a complete version, was listed with it, and answered wrongly.

## Cause

The head's layer got only its bias. vLLM finishes such a layer with zeros for the rest, and copies those into the layer's
weight, which is the embedding. Our check excused the weight, since it was loaded through another layer.

## Fix

Before each layerwise reload finishes, a layer that has got only some of its tensors is given back those that it shares with
another layer.

## Test

`test_a_tied_head_with_a_bias_equals_a_cold_start`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

Two walks over the model's modules in each update.
