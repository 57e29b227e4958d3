# `--no-weights` left an older version's chat template

## Found by

An independent tester of the archive, imports and exports (a model).

## How it showed

Version 1's `chat_template.jinja` stayed beside version 2's files, and transformers took it.

## Cause

`--no-weights` had a path of its own, which kept no list of what it had written.

## Fix

It is a `Replacement` with no files of weights.

## Test

`an_export_without_weights_is_replaced_like_any_other` in `crates/cli/tests/export_again.rs`.

## Cost

None.
