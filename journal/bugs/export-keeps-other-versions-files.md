# An export left an earlier version's small files

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A serving folder was rolled back with `export --version 1`. `from_pretrained` then gave version 1's weights with version
2's chat template and end-of-sequence token.

## Cause

An export replaced small files by name and removed none. `chat_template.jinja` outranks `tokenizer_config.json`, and
`generation_config.json` outranks `config.json`.

## Fix

A hidden file lists the small files that exports wrote. Those that the next version lacks go with the old weights.
Removing all of them would have broken a common use: an import brings the tokenizer and the config, and the trainer's
versions bring only weights, or only a config. So a tokenizer's files go only if the version has a tokenizer, and the
others only if it has others.

The list could have been in the index, but an adapter has none. Removing files by their known names would have deleted
the user's own.

## Test

`small_files_that_only_an_earlier_export_had_go_with_their_kind`, in `crates/cli/tests/export_targets.rs`.

## Cost

A folder that gets small files has one hidden file more.
