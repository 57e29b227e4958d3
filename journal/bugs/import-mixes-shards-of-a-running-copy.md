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

At first an import didn't wait if the index was no older than the shards. That missed a shard from the index's own second, and a
parallel copy whose index lands between two shards. Now an import from a bucket always waits, unless an export drew the shards'
names. A local one is spared only if the index came last, and every shard is under 5 s old.

A real shard takes longer than 5 s to upload, but goes in parts. So before its commit an import asks for each shard's unfinished
uploads, and refuses if one began after that object was written. The remains of an earlier upload don't count. SeaweedFS gives
an upload no time, so there its first part's counts. A caller who may not list uploads has only the 5 s.

An upload that stops [between two shards](import-mixes-two-checkpoints-during-save-pretrained.md) is still taken for a whole one.
I didn't extend the refusal by the order of times to buckets, since a sound parallel upload can end in any order.

## Test

`an_import_gives_a_running_upload_time_for_its_next_shard` and `an_unfinished_upload_over_a_shard_is_refused_until_a_later_one_has_ended`
in `crates/cli/tests/remote/bucket.rs`. `a_copy_that_keeps_the_files_times_gets_time_for_its_next_shard` and
`a_copy_that_has_written_the_index_between_its_shards_gets_time_for_the_next` in `crates/cli/tests/import_faults.rs`.

## Cost

An import of several shards from a bucket takes at least 5 s, and one more request for each shard.
