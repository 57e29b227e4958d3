# A sound prefix was refused once its config was edited

## Found by

An independent tester of the fixes to imports (a model).

## How it showed

A parallel upload's large first shard landed over 5 s after its index. Later somebody uploaded a new `config.json`, and every import then said that a save had stopped half way.

## Cause

[The rule for buckets](import-mixes-two-checkpoints-during-save-pretrained.md) once took any config that was newer than the index for the start of another upload.

## Fix

That rule is undone. A first fix let a config that was over 5 s newer than the first shard count as an edit. Another tester then showed both of its errors: an edit within those 5 s was still refused,
and a retried upload that had sent its config again and stopped passed as edited. Those two have the same times, so the rule could only guess.

## Test

None is new. The testers' scripts import their sound prefixes again.

## Cost

An upload that stopped between two shards then passed, so the rule has since come back, and such a prefix needs `--ignore-times`.
