# A quantised vLLM server took a version that lacked a layer

## Found by

An independent tester of the clients (a model).

## How it showed

An AWQ server was listed with a version that had none of one layer's matrices, under vLLM 0.34's direct reload and under
layerwise reload.

## Cause

Our check of direct reloads passed over quantised models, since a checkpoint may lack their scales. The layerwise one
[knew only `weight`](vllm-layerwise-keeps-old-experts.md).

## Fix

A quantised model needs the parameter that holds each layer's weights, packed or not.

## Test

`test_a_quantised_engine_needs_every_layers_weights_too`, in `python/tests/stacks/test_vllm_engine.py`.

## Cost

None.
