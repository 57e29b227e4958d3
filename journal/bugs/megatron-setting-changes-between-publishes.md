# A Megatron setting or hook that changed between publishes went unnoticed

## Found by

A model, reading the documented limits.

## How it showed

The version then differed from Bridge's export, or meant another model, with no error.

## Cause

Settings and hooks were looked at only when the source was made, and functions in Bridge's modules not at all.

## Fix

Each publish compares the settings that decide the model's meaning, and the callables of Bridge's classes and modules, with those at the start. A foreign function in one of those modules also makes the first check cover every tensor.

## Test

`test_a_publish_notices_a_changed_setting_or_hook_and_takes_a_routers_own_cast` in `python/tests/megatron/test_bridge.py`.

## Cost

A look at about a hundred settings and a few thousand attributes in each publish, whatever the model's size.
