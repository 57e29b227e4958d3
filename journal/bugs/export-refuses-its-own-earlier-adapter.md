# An exported adapter blocked the merged model's export

## Found by

An independent tester of everyday use (a model).

## How it showed

The second export to the folder was refused for the first one's `adapter_config.json`.

## Cause

The check didn't ask who had written that file.

## Fix

An adapter that an export wrote counts as the folder's old checkpoint. An adapter still never replaces a whole model,
which may be its base.

## Test

`a_merged_model_replaces_an_exported_adapter` in `crates/cli/tests/export_again.rs`.

## Cost

None.
