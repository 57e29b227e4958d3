# An engine served a version with a setting that its own config lacked

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A Llama's version added `is_causal=False`. vLLM loaded it, was ready, and was 0.62 from the trainer.

## Cause

Only the settings that both sides had were compared. Models also look for settings that their class of config doesn't declare. `max_position_embeddings` was never compared, though some kinds of RoPE compute with it.

## Fix

| For a setting that one side lacks | Verdict |
|---|---|
| Always refuse | A trainer's own label would stop a fleet, and so would each default that a newer transformers writes. |
| A list of those that matter | It would miss each family's own. |
| Refuse if the model's code looks for it, unless it has the value that the code falls back on | Chosen. The look-ups are read from the text of the family's code, of transformers' masks and RoPE, and of the checkpoint's own code. None of that is run. |

At first any `hasattr` counted. Between transformers 5.18 and 5.27 that refused seven sound families of 272, among them Gemma 3. Then only a literal fallback counted, which missed the computed ones.
Now the code is parsed. A fallback is `getattr`'s default, or the other arm of a conditional expression on `hasattr`. Arithmetic on other settings is worked out, and any other fallback equals nothing.
Between those two releases, that refuses no more of 710 classes' default configs than literals alone did.

A model whose class came with its checkpoint has its code among the version's files, and [has a rule of its own](../own-code-of-a-version.md).

**Left open at first:** a setting that only code which neither the engine nor the version has looks for, such as a newer transformers. To the engine it is the same as a trainer's label.
We tried a trainer of transformers 5.27 against engines of 5.18, on 707 classes' default configs:

| A setting that only the version has counts | Sound families refused |
|---|---|
| Always | 40 |
| If the trainer says that it isn't its field's default | 1, for a list that the class works out |
| If the trainer says that a default config has another value | 0, but a model with another number of layers has another such list |

The last two also need a new file in every version, which an imported checkpoint would lack. And an engine that was then started from the version's export, as the refusal advises, would ignore the setting all the same. So neither was kept.

Later we built the [trainer's list of defaults](../own-code-of-a-version.md) for every class of config, and let each setting count that the class declares and the trainer has changed. Between the same two releases it refused none of 179 families.
It caught `gain=3` in a subclass of `LlamaConfig` whose code the version lacked. But it refused `kl_coef=0.2` there too, which only training uses, so a sound trainer of the engine's own checkpoint would have stopped. And it missed a `gain` that no class declares.
For transformers' own classes alone it refused nothing sound. That part still needs the file in every version, and misses a setting that the engine's checkpoint has too. Neither part was kept.

`max_position_embeddings` is compared under dynamic RoPE, and under LongRoPE or YaRN without a `factor`.

## How it ended

[Settings must now be equal, and code must have the same hash](../equal-settings.md). The first option above won, with a way for the operator to allow a value. No source is read any more.

## Test

`test_a_setting_that_one_side_lacks_must_be_allowed`, in `python/tests/test_engine_settings.py`.

## Cost

A version's Python files are read with its config. A few source files are searched whenever a version has a new config. A setting that equals a fallback which can't be worked out is refused, until the engine's config has it too.
