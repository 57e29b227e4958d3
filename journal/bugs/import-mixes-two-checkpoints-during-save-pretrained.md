# An import committed shards of two steps

## Found by

An independent tester of the archive, imports and exports (a model).

## How it showed

An import began after `save_pretrained` had replaced the first of its shards. It committed 20 tensors of the new step
and 343 of the old.

## Cause

The last check forgave a local file that had lost its name, which is right only for a single file. safetensors 0.8 saves
by renaming.

## Fix

Before the commit, each of several files must still be at its name. A quick import could fit between two shards of a
slow save, so shards that are newer than their index must also have stayed for 5 s.

Refusing such shards outright would refuse most downloads, whose small index arrives first. A save that has died, or
pauses for longer than both the import and those 5 s, leaves files that nothing tells from a checkpoint.

## Test

`a_shard_that_another_replaces_by_name_is_refused` in `crates/cli/tests/import_faults.rs`.

## Cost

An import of shards that were written a moment ago may wait up to 5 s.
