# vLLM took an adapter whose base had another default

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

The trainer's revision of the remote code had the default `gain=3`, and the engine's had `gain=1`. The engine's `config.json` didn't name it. vLLM served the LoRA, and log-probabilities were off by 2.98.

## Cause

[An earlier fix](engine-refuses-its-own-checkpoints-code.md) had the engine trust an adapter's `own_defaults.json`. That is sound for a whole model, whose code is compared too. An adapter brings no code.

## Fix

We took that back. An adapter has no such file, and the engine reads the defaults from its own code.

**Left open at first:** it can read only literals. So a sound adapter is refused if the code reads a setting whose default is worked out, and the engine's config lacks it. Put the setting into the engine's `config.json`. An untried rule is for an adapter to bring hashes of its base's code.

## How it ended

[Settings must now be equal, and code must have the same hash](../equal-settings.md). An adapter brings the hashes of its base's code, and is then judged as a whole model is.

## Test

`test_an_engine_that_runs_its_checkpoints_class_of_config_knows_the_defaults` and the one after it, in `python/tests/stacks/test_fleet_own_code.py`.

## Cost

That refusal.
