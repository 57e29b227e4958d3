# An exported adapter blocks the merged model's export

## Found by

An independent tester of everyday use (a model).

## How it showed

The second export to the folder was refused for the first one's `adapter_config.json`.

## Cause

The check doesn't know who wrote the adapter.

## Fix

An adapter's export leaves the checksums of its config and weights in `.exported-adapter.json`. A model's export replaces
the adapter only if both still match, which it checks again under the folder's lock.

The first fix took the adapter for an export's if the folder's list named its config. That [deleted a user's own
adapter](export-deletes-a-users-own-adapter.md), and was undone.

## Test

`a_model_replaces_an_exported_adapter_that_nobody_has_changed` in `crates/cli/tests/export_again.rs`, and
`python/tests/test_exported_adapters.py`.

## Cost

The old adapter is read twice. One that release 0.5 exported has no checksums, and is still refused.
