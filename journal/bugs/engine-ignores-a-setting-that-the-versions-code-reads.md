# An engine ignored a setting that a version's own code reads plainly

## Found by

An independent tester of the clients' and connectors' fixes (a model).

## How it showed

A model's own class of config declared `gain`, and its code read `self.config.gain`. A plain Llama engine loaded the version, and its log-probabilities were off by 2.8.

## Cause

[The search](engine-serves-a-config-that-only-the-version-has.md) found only `getattr` and `hasattr`. That is enough for the engine's class of config, whose fields are all compared, but the version had another class.

## Fix

In a model's own code, a plain read counts too. Its fallback is the default in `configuration*.py`. An attribute that has no default, and that the code sets itself, follows from other settings and doesn't count.

Counting every plain read was rejected. A trainer publishes all its class's defaults, so an engine that runs the same checkpoint with its built-in code would refuse sound versions.

**Still open:** the engine can't tell whether its own code computes as the version's does with that default.

## Test

`test_a_setting_that_it_reads_plainly_falls_back_on_its_class` in `python/tests/stacks/test_fleet_settings.py`.

## Cost

A version's `configuration*.py` files are read too. A setting that defaults to `None` and is then worked out is refused, until the engine's config has it too.
