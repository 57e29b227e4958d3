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

**Open.** These options were weighed, and none was built.

| Option | Verdict |
|---|---|
| Teach the search each form | It has been widened before, and its last widening [refused sound versions](computed-default-of-own-code-is-refused.md). Python has no end of forms. |
| Count every setting that only the version has | A trainer publishes all its class's defaults, so an engine with built-in code for the same checkpoint would refuse sound versions. |
| Run the version's class | An engine must not run code that a version brings. |

An engine that starts from an export of the trainer's model has all its settings, and compares them.

## Test

`test_a_setting_counts_however_the_versions_code_reads_it` in `python/tests/stacks/test_fleet_settings.py` is the expected failure.

## Cost

None.
