# An engine refused a config that computes alike

## Found by

An independent tester of the engines' fixes (a model).

## How it showed

A Qwen2 version with `use_sliding_window=false` differed from the engine's checkpoint only in `max_window_layers`. It was
refused as another model's, though both configs give equal logits. 0.5 served it.

## Cause

[The comparison of configs](engine-serves-a-version-with-another-config.md) takes every setting that isn't known to be free.
This one counts only while windows are on.

## Fix

It is left out where `use_sliding_window` is false. That switch is still compared. Freeing it always would trust `layer_types`
to show it, which an engine's own class of config may lack.

## Test

`test_the_layers_with_a_window_are_compared_only_if_windows_are_on` in `python/tests/stacks/test_fleet_settings.py`.

## Cost

None. Any other unused setting that differs is still refused, by name.
