# An adapter that is loaded stays when vLLM's base is updated

## Found by

The author of the digests of an adapter's base, and judged by an independent tester (both models).

## How it showed

An engine refuses to load an adapter of its old base after an update. But the same adapter serves on if it was loaded before the update.

## Cause

[The base is compared](../base-digests.md) when an adapter is loaded. An update changes only the base, as it does for adapters that vLLM has loaded from folders.

## How it ended

It is a risk that the operator chooses. The engine has exactly the two versions that were asked for, and an answer names the base's version.

| Option | Verdict |
|---|---|
| Refuse the update | Release 0.6 promised that updates leave adapters in place. One tenant's adapter would also hold a whole fleet back. |
| Drop the adapters that don't fit | Every step of training changes the digests, so that is all of them, and their requests would fail. |
| Compare them during the update | It takes a pass over the base in each update, and leaves the same two choices. |
| Leave them, and say so | Chosen |

After a fold, unload the old adapter before the update, or it counts twice until its successor is loaded.

## Test

`test_a_plain_trainer_updates_the_fp8_base_under_the_adapters`, in `python/tests/stacks/test_fleet_adapters.py`.
