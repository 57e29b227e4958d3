# Settings are equal, and code has the same hash

## The problem

An engine decided whether a setting mattered by [reading source code](own-code-of-a-version.md): look-ups, fallbacks, arithmetic on other settings, and a list of defaults that the trainer made by trial. That was 374 lines, and each fix had bred another case.
Two wrong answers could not be mended that way. The engine can't read code that only the trainer has: gpt-oss with `swiglu_alpha=1.0` from transformers 5.27 passed under 5.18, whose model has 1.702 built in. And a class from a package passed for any class of its name.

## The options

The counts are for the default configs of causal language models.

| Rule | Refused with one release on both sides | With a trainer of 5.27 and an engine of 5.18 | Verdict |
|---|---|---|---|
| Read the source | 0 of 176 | 2 of 174 | It passes settings that it can't see. |
| Equal, with no way out | 0 of 176 | 6 of 174 | One label would stop a fleet for good. |
| Equal, or allowed by name | The same | The same | An allowance for today's harmless value would pass tomorrow's harmful one. |
| Equal, or allowed by name and value | The same | The same | Chosen |

We had [rejected "always refuse" before](bugs/engine-serves-a-config-that-only-the-version-has.md), on a count of 40 of 707 classes. That count took in every class of config, and we weighed it with no way for an operator to answer.

## The rule

The engine's class fills in both configs. Every setting outside the list of labels must then be equal to the checkpoint's, to the engine's override, or to what a trainer would have made of the checkpoint's.
A setting that is `None` differs from an absent one, since code may fall back on another value. That refuses no more of these families.
We also narrowed the list. It had let through any name that ends in `_version`, or has `jitter` or `token_dropout` in it, though a model may compute with those when it infers.

If a version names classes of its own, its `auto_map` must be the checkpoint's, and each of its Python files must have the hash of the engine's. We compare all of its files, since finding those that a class imports meant parsing again. An adapter's base config carries the hashes.

The allowances are words in `$RESHARD_ALLOW`. vLLM and SGLang have no option in common, and both pass their environment to their workers. A refusal lists all differences at once, and prints the variable with the old words and the new, so one restart is enough.
An allowed `model_type` allows nothing else: the other settings are still compared.

## What it costs

An engine that serves a checkpoint of remote code with built-in code needs an allowance for each default that the remote class adds, and for each file that its host never downloaded. So does a checkpoint whose file only imports its class, because saving names the file that defines it.
A version no longer has `own_defaults.json`, whose making took up to 44 s. An old version's is ignored.
