# A file named `Icon\r` cost a bucket its checkpoint

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A folder from macOS was imported, and exported over a prefix. The export deleted the old weights, and then refused the
name.

## Cause

A key was first checked when it was written, in the middle of the swap.

## Fix

Planning checks every name.

## Test

`a_name_that_no_object_can_have_is_refused_before_anything_changes` in `crates/cli/tests/remote/bucket.rs`.

## Cost

None. Such a version still can't go to a bucket as a folder.
