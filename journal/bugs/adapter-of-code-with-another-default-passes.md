# vLLM took an adapter whose base had another default

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

The trainer's revision of the remote code had the default `gain=3`, and the engine's had `gain=1`. The engine's `config.json` didn't name it. vLLM served the LoRA, and log-probabilities were off by 2.98.

## Cause

[An earlier fix](engine-refuses-its-own-checkpoints-code.md) had the engine trust an adapter's `own_defaults.json`. That is sound for a whole model, whose code is compared too. An adapter brings no code.

## Fix

We took that back. An adapter has no such file, and the engine reads the defaults from its own code.

**Still open:** it can read only literals. So a sound adapter is refused if the code reads a setting whose default is worked out, and the engine's config lacks it. Put the setting into the engine's `config.json`. An untried rule is for an adapter to bring hashes of its base's code.

## Test

`test_an_adapters_base_must_have_the_default_of_the_engines_code` in `python/tests/stacks/test_fleet_own_code.py`. `test_an_adapters_base_may_have_a_default_that_its_class_works_out` there is an expected failure.

## Cost

That refusal.
