# A round trip lost all but the first shard's metadata

## Found by

An independent tester of field conditions (a model).

## How it showed

torch's `HuggingFaceStorageWriter` keeps a table of each file's own tensors in its `__metadata__`. After `import` and
`export` every file had the first one's table, and torch's reader failed.

## Cause

A version had one set of metadata, and where files disagreed the first counted.

## Fix

Keys on which the files differ are kept for each file, with the file of each tensor. An export to a folder never puts
tensors of two such files together. For one file, values that are JSON objects are joined, which suits torch's table,
and any other is left out with a warning. Joining alone would have been shorter, but loses values such as a shard's
number. Tensors are listed by their place in the order of names, since the names of a large model would fill much of the
1 MiB that meta has.

## Test

`each_tensor_keeps_the_metadata_of_its_own_file`, in `crates/cli/tests/export_targets.rs`.

## Cost

All files' metadata now counts towards the limit on meta. Past it the import is refused, before it fences anybody.
