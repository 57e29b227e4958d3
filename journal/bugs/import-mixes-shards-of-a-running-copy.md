# An import mixed the shards of a copy that was under way

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A checkpoint was uploaded over an older one, or copied with `cp -p`, with 3 s between the shards. An import exited with 0, and
had tensors of both steps.

## Cause

The rule that new shards must stay the same for 5 s went by the time of the last write. An object had none, and a copy keeps
an old one.

## Fix

The rule also goes by the inode's time, and by an object's. In a bucket the 5 s count from the import's start, since the
server has another clock.

A bucket's times are in whole seconds, so a shard from the same second as the index counts as no newer. Otherwise nearly every
import of an export would wait. An upload that pauses for longer is [still taken for a whole one](import-mixes-two-checkpoints-during-save-pretrained.md).
I didn't extend the refusal by the order of times to buckets, since a sound parallel upload can end in any order.

## Test

`an_import_gives_a_running_upload_time_for_its_next_shard` in `crates/cli/tests/remote/bucket.rs`, and
`a_copy_that_keeps_the_files_times_gets_time_for_its_next_shard` in `crates/cli/tests/import_faults.rs`.

## Cost

An import of several shards from a bucket takes at least 5 s, unless their index came last.
