# An export that was cut off blocked the next

## Found by

An independent tester of the fixes for exports and folders (a model).

## How it showed

A sharded export over a single file was killed after it had written its index. Every later one was refused for a stray
`model.safetensors`.

## Cause

In [the new order](../exports-to-a-bucket.md) only the list of pending files still named it, and the check read only the
index.

## Fix

The old files are those of both lists.

## Test

`a_single_file_is_replaced_though_no_index_names_it` in `crates/cli/tests/remote/bucket.rs`.

## Cost

None.
