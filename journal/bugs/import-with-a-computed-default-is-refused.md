# An engine refuses an import whose own class of config works out a default

## Found by

A review of [the rule for a version's own code](../own-code-of-a-version.md) (a model).

## How it showed

A trainer loads the engine's own checkpoint, which has remote code, and changes no setting. It calls `save_pretrained`, and `reshard import` publishes that folder.
The engine refuses the version as "of another model", for a setting that is at its default. The same model passes through a `Publisher`. Release 0.5 compared no configs, and served both.

It takes a setting that the checkpoint's `config.json` lacks, and whose default isn't the literal of an argument or a field: `gain=max(0, 1)`, a `field(default_factory=...)`, or `self.gain = 1` in the class's body.

## Cause

`save_pretrained` writes every setting, and an import has no `own_defaults.json`. Only the class knows whether a value is its default, and neither `import` nor the engine runs it.

## Fix

It was open at first. Start the engine from the version's export, whose config has the setting, or publish with a `Publisher`.

| Option | Verdict |
|---|---|
| Work out more forms of default in the engine | [Built, and removed](computed-default-of-own-code-is-refused.md). Each form left another. |
| Pass a setting whose default is unknown | Not built. A changed setting would be [served silently](settings-of-own-code.md). |
| Let `import` run the class | Not built. It would run a folder's code, and need Python. |

## How it ended

[Settings must now be equal, and code must have the same hash](../equal-settings.md). An import is judged as any other version. An engine that runs its checkpoint's class knows every default, and any other is told by an allowance.

## Test

`test_an_engine_that_runs_its_checkpoints_class_of_config_knows_the_defaults` and the one after it, in `python/tests/stacks/test_fleet_own_code.py`.

## Cost

The engine keeps its weights, and needs a restart to take the version.
