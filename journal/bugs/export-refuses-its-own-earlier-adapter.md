# An exported adapter blocks the merged model's export

## Found by

An independent tester of everyday use (a model).

## How it showed

The second export to the folder was refused for the first one's `adapter_config.json`.

## Cause

The check doesn't know who wrote the adapter.

## Fix

None: this is open. The first fix took the adapter for an export's if the folder's list named its config. That [deleted
a user's own adapter](export-deletes-a-users-own-adapter.md), which is worse, and was undone. The list would need a
digest of the weights.

## Test

`test_a_merged_model_replaces_an_exported_adapter` in `python/tests/test_exported_adapters.py`, an expected failure.

## Cost

None yet.
