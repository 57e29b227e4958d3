# A killed export left a prefix with neither checkpoint

## Found by

An independent tester of the documented limits (a model).

## How it showed

An export was killed before each of its requests in turn. At 7 of 14 moments the prefix didn't import, and at 3 it had
no shard at all.

## Cause

The index was spoiled and the old shards deleted before the new uploads were completed.

## Fix

New shards come first, under new names, then the index, and then the deletions. The index is spoiled only while small
files change, and one version's weights are whole even then. See [exports to a bucket](../exports-to-a-bucket.md). The
next export on the same machine [removes the lock](killed-exports-and-jobs-leave-files.md).

**What stays open.** A kill while small files change leaves a prefix that doesn't load until the next export. Loaders read
the config, the tokenizer and the index under fixed names, and S3 can't write two keys at once. So between those writes the
prefix either loads as a mixture or doesn't load. Exports to a new prefix each have no such moment.
The same goes for a kill [just before the deletion of a `model.safetensors`](late-delete-removes-identical-weights.md).

## Test

`with_the_same_small_files_a_prefix_loads_at_every_moment`, and the count of the weights' bytes in
`an_export_that_is_cut_off_at_any_write_leaves_one_version_or_none`, in `crates/cli/tests/remote/bucket.rs`.
`a_prefix_loads_after_a_kill_among_its_small_files` there is expected to fail.

## Cost

Three more requests. A loader that lists the prefix and ignores the index can find two versions' shards.
