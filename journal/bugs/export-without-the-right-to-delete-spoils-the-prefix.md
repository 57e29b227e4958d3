# A role that may not delete spoiled the old index

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The export failed with exit code 7, and the old checkpoint no longer loaded.

## Cause

The first DELETE came after the index had been replaced.

## Fix

The swap begins by deleting a key that never exists.

## Test

`an_export_without_the_right_to_delete_leaves_the_old_version` in `crates/cli/tests/remote/bucket.rs`.

## Cost

One request. Such an export still can't remove its lock.
