# An engine refuses a version whose own class computes a default

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

A plain Llama engine followed versions that had their own classes. It refused a setting that was at its default, if that was `float("inf")`, a module's constant or a `field(default_factory=...)`.

## Cause

It came with [counting plain reads](engine-ignores-a-setting-that-the-versions-code-reads.md). The engine worked out only literals and arithmetic, and a default that it can't work out counts as different.

## Fix

At first the engine worked out those three forms too, and still refused a call's result or an imported constant. Now [the trainer runs its class, and lists the defaults](../own-code-of-a-version.md).

The engine must have started from a checkpoint with that code. One of a plain Llama refuses such a version whatever its settings, since [it may compute otherwise](engine-ignores-a-setting-that-the-versions-code-reads.md).

## Test

`test_a_setting_counts_unless_it_is_at_its_classs_default` in `python/tests/stacks/test_fleet_own_code.py`.

## Cost

An import that lacks the trainer's list is [still refused](import-with-a-computed-default-is-refused.md) for a default that isn't a literal, until the engine's config has the setting too.
