# A changed base was missed if its checkpoint has other names than its modules

## Found by

An independent tester of the last fixes to the engines (a model).

## How it showed

A LoRA's base had changed before the `Publisher` was made. With Gemma 3, LLaVA, Qwen2-VL and others, the export still named the old base, and vLLM served the adapter on it.

## Cause

The samples go by the modules' names, and were looked up under those in the checkpoint's files. With no match, nothing was compared. An earlier sweep had counted such families, and passed over them.

## Fix

Each sample also has the name that saving would give its tensor, by transformers' own conversions. An engine has no model of transformers, so that name travels in the file.
We saved and loaded tiny models of the 128 families that have conversions. None was taken for changed, and all but one had at least half of their tensors compared. Those that saving cuts or joins aren't.

## Test

`test_a_checkpoint_is_compared_though_it_has_other_names_than_the_modules` in `python/tests/torch_sync/test_base_models.py`.

## Cost

A sample has a second name where the two differ.
