# An engine ignored a setting that a version's own code reads plainly

## Found by

An independent tester of the clients' and connectors' fixes (a model).

## How it showed

A model's own class of config declared `gain`, and its code read `self.config.gain`. A plain Llama engine loaded the version, and its log-probabilities were off by 2.8.

## Cause

[The search](engine-serves-a-config-that-only-the-version-has.md) found only `getattr` and `hasattr`. That is enough for the engine's class of config, whose fields are all compared, but the version had another class.

## Fix

At first a plain read counted too, unless the setting had its class's default. That left a default such as `gain=3`, with which the engine's code doesn't compute.

Now [an engine takes only code that its checkpoint has](../own-code-of-a-version.md), and any setting that this code names counts unless it is at its default.

## Test

`test_the_engines_checkpoint_must_have_the_versions_code` in `python/tests/stacks/test_fleet_own_code.py`.

## Cost

An engine of a plain checkpoint refuses a version with remote code, even if that computes alike.
