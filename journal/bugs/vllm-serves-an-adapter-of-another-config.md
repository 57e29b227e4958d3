# vLLM served an adapter whose base had another config

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

An adapter was trained on a base with another `rope_theta`. vLLM loaded it, and was 1.9 from the trainer.

## Cause

An adapter's version said nothing of its base's config.

## Fix

It has that config as `base_config.json`, which vLLM compares as it does a whole model's. Under the name `config.json`, loaders would take the export for a whole model.

## Test

`test_a_wrong_adapter_is_refused_and_the_old_one_serves_on` in `python/tests/stacks/test_fleet_adapters.py`.

## Cost

One more small file in each adapter's version and export.
