# A backup's marks stopped the upgrade of a cluster that had gone back

## Found by

A model, as a tester of [the marks](copy-without-births-passes-for-the-original.md). No release had the bug.

## How it showed

A cluster went back by restoring a backup with the earlier release, and saved new versions. At its next upgrade, every node called its live folder a copy, and waited.

## Cause

The earlier release knows no marks, and leaves them. `Label::read` asked only whether a mark exists.

## Fix

A mark has the bytes of a label's file, and every release's restore writes those files again. So a mark counts only while it equals one of them.

The recipe now makes marks only from the label's two files. It also took in a leftover mark, which came last and would have replaced the new one.

## Test

`a_mark_holds_only_for_the_label_that_it_was_made_from` in `crates/node/src/folder/label.rs`. `test_without_times_of_birth_or_handles_only_the_recipes_marks_tell_a_copy` runs the recipe with a leftover mark.

## Cost

A damaged mark no longer counts. That matters only where the file system can't tell a copy.
