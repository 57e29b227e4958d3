# A sound prefix was refused once its config was edited

## Found by

An independent tester of the fixes to imports (a model).

## How it showed

A parallel upload's large first shard landed over 5 s after its index. Later somebody uploaded a new `config.json`, and every import then said that a save had stopped half way.

## Cause

[The rule for buckets](import-mixes-two-checkpoints-during-save-pretrained.md) took any config that was newer than the index for the start of another upload.

## Fix

An upload that goes by the alphabet writes its config before its first shard. So a config that is over 5 s newer than that shard doesn't count.

## Test

`an_upload_that_has_stopped_between_two_shards_is_refused_and_a_parallel_one_is_not` in `crates/cli/tests/remote/bucket.rs`.

## Cost

An upload that has stopped passes if somebody then edits its config.
