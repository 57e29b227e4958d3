# A restore under another name was not due

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The version from `archive restore --as` was not archived, though the guide says that a restore is always due.

## Cause

Another model has other series, so the commit had no descent, and passed for a publish.

## Fix

It has an empty descent, which makes the version due and changes nothing else.

## Test

`a_restore_under_another_name_is_due` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

None.
