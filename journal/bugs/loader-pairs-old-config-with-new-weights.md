# A loader paired the old config with the new weights

## Found by

An independent tester of the documented limits (a model).

## How it showed

`from_pretrained` was paused after it had read the config, and a version with another `rms_norm_eps` was exported. The
load succeeded.

## Cause

`config.json` has a fixed name, and no pause is long enough for every loader.

## Fix

An export refuses to change the config of a folder that has weights, unless `--replace-config` says that no loader runs.

A config could name its own index, by `transformers_weights`. That would change the bytes of every exported config, and
do nothing for vLLM. A tokenizer that is loaded in a call of its own can still be of another version than the model.

## Test

`a_checkpoints_config_changes_only_at_the_users_word` in `crates/cli/tests/export_again.rs`.

## Cost

A script that exports differing configs to one folder needs the flag.
