# vLLM couldn't start with an adapter of the base that it was about to get

## Found by

An independent tester of the last fixes to the engines (a model).

## How it showed

With `--lora-modules tutor=reshard:tutor@1`, the server exited at each start if the adapter's base was a later version than its checkpoint.

## Cause

It came with [comparing an adapter's base with the engine's checkpoint](new-publisher-forgets-that-the-base-changed.md). The remedy is to update the base first, and no update can come before the start.

## Fix

For the paths in `--lora-modules`, the workers log the difference and load the adapter, as release 0.5 did. Any other is still refused.

## How it ended

[Exact digests](../base-digests.md) replaced the samples. Logging the difference left wrong answers until the update. Such a server now stops at its start, and prints the allowance that lets it start.

## Test

`test_an_adapters_base_must_be_the_checkpoint_and_then_the_last_update`, in `python/tests/stacks/test_fleet_adapters.py`.

## Cost

Such an adapter answers on the old base until the update. A [followed replica](../../docs/guides/fleet.md#readiness) isn't ready before its first version.
