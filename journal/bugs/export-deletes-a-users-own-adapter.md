# An export deleted an adapter that its user had saved

## Found by

An independent tester of the fixes for exports and folders (a model).

## How it showed

The user saved an adapter where one had once been exported. A whole model's export there deleted it, and exited with 0.

## Cause

[A fix](export-refuses-its-own-earlier-adapter.md) took a name in the list of exported files as proof of who had written
the weights. It was never released.

## Fix

That fix was undone.

## Test

`no_export_deletes_an_adapter_that_the_user_saved` in `crates/cli/tests/export_again.rs`.

## Cost

The refusal was back, until exports recorded checksums.
