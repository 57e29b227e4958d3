# An export refused a bucket's single file that had no index

## Found by

An independent tester of the fixes for exports and folders (a model).

## How it showed

A prefix had what `save_pretrained` writes for a small model. An export with another small file was refused.

## Cause

[The new order](../exports-to-a-bucket.md) gives the new file a shard's name there, so the old one looked stray.

## Fix

A single file replaces `model.safetensors`, whichever name it gets.

## Test

`a_single_file_is_replaced_though_no_index_names_it` in `crates/cli/tests/remote/bucket.rs`.

## Cost

None.
