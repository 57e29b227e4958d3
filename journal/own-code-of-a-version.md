# An engine takes only code that its checkpoint has, and the trainer lists its defaults

## The problem

A model with remote code publishes that code, and a config with all its class's defaults. An engine must not run the code, so it searched it for reads of each setting that its own config lacked, and for that setting's default.
Each widening of the search left [a form that it missed](bugs/settings-of-own-code.md), or [a default that it couldn't work out](bugs/computed-default-of-own-code-is-refused.md).
And no search could tell [whether the engine computes as that code does with its defaults](bugs/engine-ignores-a-setting-that-the-versions-code-reads.md).

## The rule

| Question | Answer | Who knows |
|---|---|---|
| Does the engine compute as this code? | Only if its checkpoint has the same code. Whoever started it chose how to serve that checkpoint. | The engine compares `auto_map`, and the files that both have. |
| May the code read this setting? | If it spells the name anywhere: as an attribute or a string. [Arguments and fields](bugs/engine-refuses-its-own-checkpoints-code.md) count only in code that is given all settings. | The engine |
| Would the checkpoint's config give the same value? | If the class makes the same config without the setting. | The trainer, which runs the class. It writes `own_defaults.json`. |

The trainer takes the settings out one after another, and keeps out each whose absence changes nothing. So of `width` and `gain = 1 / width`, only `gain` is listed, and a changed `width` counts.

We ran the code of 200 of transformers' families as if it were remote, against an engine whose class declares nothing, and whose checkpoint lacked a third of the settings.
This rule refused one sound family, for a size that a part's class works out. Of 160 changed settings it missed none. Another 35 families fell to the older rules, as for a `sliding_window` that the engine lacks.
Listing the defaults took 55 ms in the median, and 1.4 s at most, on a loaded machine.

## Options

| Option | Verdict |
|---|---|
| Teach the search each form | Python has no end of forms. |
| Compare with a default config | A list with an entry for each layer differs as soon as the number of layers does. |
| Count every setting that isn't at its default | A trainer's label would stop a fleet. |
| Demand the files on the engine's host | An engine with built-in code downloads none of them. |
| List the defaults inside `config.json` | It would no longer be what `save_pretrained` writes. |
| List only their names | An edited config would pass with a stale list. |

## What we got wrong

We meant to delete all reading of defaults from the engine. But an import has no `own_defaults.json`, and one of the engine's own checkpoint must load. So literal defaults are still read. A form that this misses is a refusal, and no longer a wrong answer.

Some models write a setting into their config as they are built. No class of config gives that, so it is passed over if the model assigns it, and nothing quotes it or declares it. A trainer that overwrites such a setting afterwards goes unnoticed.

## Cost

An engine of a plain checkpoint refuses a version with remote code, even if that code computes alike. So does one whose copy of the code differs by a comment.
A `Publisher` of such a model builds its config once for each setting, when it is made and when the config changes.
