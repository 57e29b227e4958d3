# An export overwrote an index with tensors

## Found by

An independent tester who followed up leads (a model).

## How it showed

`import` takes an index as its path. `export` to that path wrote all tensors into the index, and the folder no longer
loaded.

## Cause

Any existing file was taken for the one file to write.

## Fix

A name like an index's is refused, and the error names its folder. So is one shard of an index beside it, which would
have given loaders a mix, and an existing file that has another ending and is neither empty nor safetensors, such as
`config.json`.

## Test

`one_file_replaces_no_index_no_shard_and_nothing_but_weights`, in `crates/cli/tests/export_targets.rs`.

## Cost

To replace a file of another kind, remove it first.
