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

That let through a save that had died, or paused for longer. Refusing all such shards would refuse most downloads, whose
small index arrives first. So would refusing shards on both sides of the index, since a parallel download gives that too.
But a save writes the config, the shards in turn, and the index. So an import refuses just this order of times: the last
shards, the index, and then the first shards and the config if there is one. Tools that go by the alphabet write the config before the
index. A copy in random order, or an edit by hand, can give that order too, and `--ignore-times` is for those.

Refusing the same order in a bucket, by the objects' times, was built. It [refused sound uploads](sound-upload-with-a-later-config-is-refused.md), also after a second fix, and was undone. It is back in its plain form, since a refusal that names `--ignore-times` costs less than a mixed model. A bucket's times are whole seconds, so there a config of the index's own second counts as older.

**What stays open.** An import also [sees an unfinished upload in parts](import-mixes-shards-of-a-running-copy.md). In each remaining
case, a sound checkpoint can have the very same names, bytes and times, so any rule is wrong for one of the two:

| The mixture | The sound checkpoint that looks the same |
|---|---|
| A half-saved folder, copied without its times | A model that has just those weights, as after training only the first shard's layers |
| An upload that has replaced the first shard but not the config, or a saver with another order that has stopped | `aws s3 sync` of such a model, which skips the unchanged files, or a slow upload in another order |

The first row was checked with `save_pretrained`: the mixture and the sound save had the same files, byte for byte. safetensors has no mark of the save that wrote a shard. The index has only names and a total size, which two steps share.
A single PUT that is under way shows nowhere, and nor do parts to a caller who may not list them.

## Test

`a_shard_that_another_replaces_by_name_is_refused` and `a_save_that_has_stopped_half_way_is_refused_and_a_download_is_not`
in `import_faults.rs`, and `an_upload_that_has_paused_between_two_shards_is_refused` in `remote/bucket.rs`. `python/tests/test_half_saved.py` is expected to fail.

## Cost

An import of shards that were written a moment ago may wait up to 5 s. A sound folder or prefix may need `--ignore-times`.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
