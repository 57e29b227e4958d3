# A mixture's second publish from Megatron raised

## Found by

A model, as a tester with real trainers' habits.

## How it showed

A GLM-4.5 in `Float16Module` was published before its first step, and the next publish said that a tensor had another dtype.

## Cause

The wrapper casts the router's bias to bf16, and the router casts it back at its first use.

## Fix

`source` has each router restore its bias first, as Megatron does before it saves.

## Test

`test_a_publish_notices_a_changed_setting_or_hook_and_takes_a_routers_own_cast` in `python/tests/megatron/test_bridge.py`.

## Cost

None.
