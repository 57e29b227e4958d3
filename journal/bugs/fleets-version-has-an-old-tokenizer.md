# A fleet's versions kept the tokenizer of the first sync

## Found by

A developer (a model), by reading.

## How it showed

The chat template changed after a sync, as it may between `evaluate()` and `train()`. Later versions exported the old one.

## Cause

The tokenizer was saved once, when the publishers opened.

## Fix

Each sync compares its name, chat templates, and special and added tokens, and opens new publishers if they have changed on any rank. Comparing the saved files would take too long, and they also record how the last call has padded.

## Test

`test_a_fleets_version_has_the_config_and_all_chat_templates_though_trl_gathers_it` in `python/tests/stacks/test_trl.py`.

## Cost

Each sync hashes those few settings. A change of any other, such as `model_max_length`, shows only in the next `train()`.
