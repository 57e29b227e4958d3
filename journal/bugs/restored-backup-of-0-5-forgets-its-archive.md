# The guide's step after a restore left versions unarchived

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A backup from before `upgrade --finish` was restored, and the model got its `--archive` again as the guide said. Only pinned versions were then due, and `status` had no line on the stopped archive.

## Cause

A catalog at feature level 1 has no place for a stopped archive, since 0.5 must still read it. So the restore drops the whole setting. The guide described only level 2.

## Fix

The guide and the message of `restore` now name `--archive-every` too. The setting is still dropped.

## Test

None for the words. `crates/proto/tests/proto/archives.rs` checks what a restore does to the setting at both levels.

## Cost

None.
