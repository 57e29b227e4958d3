# An engine refuses a version whose own class computes a default

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

A plain Llama engine followed versions that had their own classes. It refused a setting that was at its default, if that was `float("inf")`, a module's constant or a `field(default_factory=...)`.

## Cause

It came with [counting plain reads](engine-ignores-a-setting-that-the-versions-code-reads.md). The engine worked out only literals and arithmetic, and a default that it can't work out counts as different.

## Fix

It now works out those three forms too.

| Option | Verdict |
|---|---|
| Undo that change, or pass a default that isn't known | A version with another value would be served wrongly, which is worse than a refusal. |
| Run the version's class | An engine must not run code that a version brings. |

**Still open:** any other default, such as a call's result or an imported constant, is refused until the engine's config has the setting too.

## Test

`test_a_default_need_not_be_a_literal` in `python/tests/stacks/test_fleet_settings.py`. Its last case is the expected failure.

## Cost

None.
