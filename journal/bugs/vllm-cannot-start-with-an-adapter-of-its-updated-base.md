# vLLM couldn't start with an adapter of the base that it was about to get

## Found by

An independent tester of the last fixes to the engines (a model).

## How it showed

With `--lora-modules tutor=reshard:tutor@1`, the server exited at each start if the adapter's base was a later version than its checkpoint.

## Cause

It came with [comparing an adapter's base with the engine's checkpoint](new-publisher-forgets-that-the-base-changed.md). The remedy is to update the base first, and no update can come before the start.

## Fix

For the paths in `--lora-modules`, the workers log the difference and load the adapter, as release 0.5 did. Any other is still refused.

## Test

`test_a_server_starts_with_an_adapter_of_the_base_that_it_is_about_to_get` in `python/tests/stacks/test_fleet_adapters.py`.

## Cost

Such an adapter answers on the old base until the update. A [followed replica](../../docs/guides/fleet.md#readiness) isn't ready before its first version.
