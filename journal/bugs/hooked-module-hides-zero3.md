# A module with a state dict hook hid that ZeRO-3 had emptied a parameter

## Found by

A lead from reading the code, which a developer (a model) reproduced with DeepSpeed's marks set by hand.

## How it showed

A module had a state dict hook, and a partitioned parameter named `experts`. It was published with the shape `(0,)`, without an error.

## Cause

Such a module's state dict is detached, which drops `ds_id`. A detached empty tensor is taken for a stand-in only if it is named `weight`.

## Fix

An empty entry whose parameter has `ds_id` is replaced by that parameter, which is then refused as usual.
A dict that the caller has detached still shows only names and shapes. ZeRO-3 empties its `weight`s too, and those are refused.

## Test

`test_so_is_one_of_any_name_in_a_module_with_a_hook` in `python/tests/torch_sync/test_values.py`.

## Cost

One more pass over the state dict of a module with hooks.
