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

At first a `hasattr` counted too. Between transformers 5.18 and 5.27 that refused seven sound families of 272, among them Gemma 3, so only a literal fallback counts.
The rule misses a setting whose fallback is computed, and one that only code which the engine lacks looks for. `max_position_embeddings` is compared under dynamic RoPE, and under LongRoPE or YaRN without a `factor`.

## Test

`test_a_setting_that_one_side_lacks_differs_if_the_model_looks_for_it` and the two after it, in `python/tests/stacks/test_fleet_settings.py`.

## Cost

A few source files are searched whenever a version has a new config.
