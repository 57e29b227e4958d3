# Some quantised exports failed in a default `from_pretrained`

## Found by

A model, as a tester of the trainers' clients. The sweep found the rest.

## How it showed

T5, Falcon, Mamba and 14 other families raised in four bits. Nine raised in some format of FP8. On a GPU, transformers would take the codes of T5's `wo` and of Falcon's layers for their weights in `fp8-block`.

## Cause

The tests opened exports only dequantised. By default transformers keeps them quantised, and its families' code then meets layers that it doesn't expect.

## Fix

transformers' own quantiser says which layers it leaves plain, and a preset does so too. The exports that raise are refused by name, unless `--as-stored` is given. See [the sweep](../asking-the-loader.md).

## Test

`test_a_model_and_its_dict_open_in_both_ways_or_only_as_stored` in `python/tests/torch_sync/test_quantised_families.py`.

## Cost

Falcon has nothing left to quantise in `fp8-block`, so that preset refuses it.
