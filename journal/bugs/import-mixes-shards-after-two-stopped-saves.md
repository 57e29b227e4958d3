# An import mixed shards after two stopped saves

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

One `save_pretrained` was killed after some shards, and the next after its config. An import committed tensors of two steps.

## Cause

The order of times that an import refuses had the config before the first shard.

## Fix

Any config that is no older than the index fits that order.

## Test

`a_save_that_has_stopped_half_way_is_refused_and_a_download_is_not` in `crates/cli/tests/import_faults.rs`.

## Cost

A few more sound copies in random order need `--ignore-times`.
