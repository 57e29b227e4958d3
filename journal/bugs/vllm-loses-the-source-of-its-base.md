# vLLM refused sound adapters after a reload, or after an update with frozen parts

## Found by

An independent tester of the digests of an adapter's base (a model).

## How it showed

A server of SmolLM2-135M took an adapter of that model. It refused the same adapter in two cases:

| After | It said |
|---|---|
| `reload_weights`, which is also how an engine gets its checkpoint back after a sleep of level 2 | The weights "are neither its checkpoint's nor a version's". |
| An update with a version of the same weights, which left a layer out as frozen | The adapter "was trained on another base model". |

Only a restart with an allowance, or an update with the whole model, ended that.

## Cause

[The engine's digests](../base-digests.md) come from the source of its weights. It kept one source, and knew only two ways to get one: its start and an update. A reload cleared it, and a version replaced it even for tensors that the version lacks.

## Fix

Each tensor's source is whatever has last written it. A reload from files makes those files the source, and one from a caller's tensors leaves none. A version that leaves parts out keeps the earlier sources for those parts alone.

| Option | Verdict |
|---|---|
| Don't compare the frozen parts | An adapter of another tower would pass. |
| Fall back on the checkpoint | A version between the two may have had the part. |
| Keep each source that still supplies a tensor | Chosen |

## Test

`test_an_adapters_base_must_be_the_checkpoint_and_then_the_last_update`, in `python/tests/stacks/test_fleet_adapters.py`.

## Cost

An update with frozen parts looks once more at the names of the earlier sources. If the version that supplied a frozen part is gone when the next adapter comes, that adapter needs an allowance.
