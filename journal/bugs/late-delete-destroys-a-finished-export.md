# A repeated DELETE removed a finished export's shard

## Found by

An independent tester of the archive, imports and exports (a model).

## How it showed

A gateway answered one DELETE with 504, and passed it on two seconds later. The export had repeated it, uploaded its
shards and exited with 0. The prefix then lacked a shard.

## Cause

A bucket followed the order of a local folder, which first removes every name that it is about to write.

## Fix

An export deletes no file that it writes. See [exports to a bucket](../exports-to-a-bucket.md).

## Test

`a_deletion_that_takes_effect_again_harms_no_finished_export` in `crates/cli/tests/remote/bucket.rs`.

## Cost

The bucket holds both versions for a moment.
