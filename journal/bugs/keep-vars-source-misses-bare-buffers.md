# A `keep_vars=True` source published old buffers of a module that has no parameter

## Found by

An independent tester of the fixes (a model).

## How it showed

A kept `state_dict(keep_vars=True)` was published after `to()` had replaced the buffers of a `BatchNorm1d(affine=False)`. The version had new weights and old statistics, with no error.

## Cause

Such a dict holds the buffers themselves, and so does one that a module has borrowed with `assign=True`. To tell the two apart, a replaced buffer counted only while its module still had one of the dict's parameters. This module has none.

## Fix

For a module without parameters, the buffer counts while all the dict's parameters are where they were when it was first passed. A borrower gives at least one of them back, even if it shares frozen layers with the dict.

## Still open

If the dict has no parameter at all, nothing tells its module from a borrower. That is [listed with the other such cases](state-dict-outlives-its-module.md#still-open).

## Test

In `python/tests/torch_sync/test_kept_dicts.py`, `test_so_is_one_whose_old_buffers_are_of_a_module_without_parameters` failed before. The two tests after it are correct programs that must not be refused.

## Cost

One more pass over the process's parameters when a dict is first passed, and with `keep_vars=True` a look-up for each parameter in each call.
