# A quantised dict skipped the rules for loaders

## Found by

A model, as a tester of the trainers' clients.

## How it showed

From a dict with a `config.json`, five mixtures' `mxfp8` exports raised in `from_pretrained`, and GPT-2's opened as another model.

## Cause

The rules asked the source's module which layers are linear, tied or joined. A dict has none, so each tensor passed.

## Fix

The first rank [builds the model on the meta device](../asking-the-loader.md), and every kind of source is judged by it.

## Test

`test_a_model_and_its_dict_open_in_both_ways_or_only_as_stored` and `test_a_dict_has_no_linear_layers_that_its_model_lacks` in `python/tests/torch_sync/test_quantised_families.py`.

## Cost

In `mxfp8` a dict's or Megatron's experts stay plain, as a module's do. A config with a list of its own still quantises them, for an engine.
