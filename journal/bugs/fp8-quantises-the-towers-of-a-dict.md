# A preset quantised the towers of a dict

## Found by

A tester (a model), from a limit that the journal named.

## How it showed

Qwen3-VL's `state_dict()`, with its `config.json` among the files, was published in `fp8-block` with its tower quantised. SGLang loads such an export as [another model](fp8-export-is-another-model-in-an-engine.md).

## Cause

Towers are found from the configs of a module's parts, and a dict has none.

## Fix

If the config has a part for a tower and the source has no model of transformers, all quantised layers must lie in one list of blocks. Otherwise the `Publisher` refuses, and asks for the module or for a config that lists the towers.
Telling towers by their names would be a guess, and one miss is a wrong model.

## Test

`test_a_dict_with_towers_needs_a_config_that_lists_them`.

## Cost

Such a source needs a config. That includes one with no tower's tensors, but with a second list of blocks, such as a draft model's.
