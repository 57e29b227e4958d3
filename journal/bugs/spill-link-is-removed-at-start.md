# A node's start removed a link at `spill`

## Found by

An independent tester (a model) who followed up the other testers' leads.

## How it showed

An operator linked `spill` to another disk. The next start removed the link without a word, and would have emptied a
disk that was mounted there.

## Cause

The folder was deleted whole, to be rid of files that a crash had left.

## Fix

Only files with a spill file's name are deleted.

## Test

`a_link_at_spill_is_followed_and_only_spill_files_are_deleted` in `crates/cli/tests/scenarios/node_ties.rs`.

## Cost

None.
