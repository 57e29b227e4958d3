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
killed export's lock must still be deleted by hand.

## Test

`with_the_same_small_files_a_prefix_loads_at_every_moment`, and the count of the weights' bytes in
`an_export_that_is_cut_off_at_any_write_leaves_one_version_or_none`, in `crates/cli/tests/remote/bucket.rs`.

## Cost

Three more requests. A loader that lists the prefix and ignores the index can find two versions' shards.
