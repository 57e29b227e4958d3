# A model made in inference mode couldn't run its load hooks

## Found by

An independent tester of the fixes (a model). The fix for [dicts that skipped load
hooks](dict-target-skips-load-hooks.md) had caused it.

## How it showed

With such a model's `state_dict()` as the target, and any load hook, every fetch wrote the tensors and then raised.

## Cause

`load_state_dict` ran outside inference mode, where torch refuses to write those tensors.

## Fix

It runs in inference mode if the module has such a tensor, also when the module itself is the target.

## Test

`test_a_module_that_was_made_in_inference_mode_runs_its_load_hooks`, in `python/tests/torch_sync/test_computing.py`.

## Cost

One walk over the module's tensors for each load.
