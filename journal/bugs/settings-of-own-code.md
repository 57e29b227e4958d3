# An engine ignores a setting that a version's own code reads indirectly

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

A plain Llama engine served three versions that had their own classes, with log-probabilities off by 2.4 to 3.4:

- The config set `self.gain = 1 / width`, and the model read `config.gain`.
- The model read `config.head["gain"]`.
- The config set `self.gain = kwargs.pop("gain") if "gain" in kwargs else 1.0`.

## Cause

The engine [searches the code](engine-ignores-a-setting-that-the-versions-code-reads.md) for reads of a setting, and doesn't run it. An attribute that the config sets with no declared default passes as following from other settings, and those pass if only the config reads them. An entry of a dict is looked for only as an attribute.

## Fix

[The rule has changed](../own-code-of-a-version.md). A setting counts if the code spells its name in any way, unless the trainer's class has it as its default. The search for plain reads is gone.

## Test

`test_a_setting_counts_unless_it_is_at_its_classs_default` in `python/tests/stacks/test_fleet_own_code.py`.

## Cost

A version with remote code has one more small file.
