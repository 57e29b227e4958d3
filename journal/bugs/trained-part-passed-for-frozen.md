# A part that was trained passed for frozen

## Found by

[An independent check](../checking-the-fleet.md) (a model).

## How it showed

With `merge_lora=True`, a LoRA inside a `frozen` module was trained and never published. A dict or a generator could also have a trained parameter left out.

## Cause

The check looked only at a module's parameters, and only at those that had a published name.

## Fix

It also looks at the LoRA layers that are merged into a frozen weight, and at the values of a dict or a generator. A detached tensor still can't tell.

## Test

`test_a_part_into_which_a_trained_lora_is_merged_cannot_be_frozen` and `test_a_trained_part_is_refused_without_its_module_too`, in `python/tests/torch_sync/test_frozen.py`.
