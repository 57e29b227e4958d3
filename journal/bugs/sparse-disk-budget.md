# The guide's disk size failed on ordinary runs

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

With the guide's 1.5 shares, publishes failed with steps of 2% and of 7%, after one dense step, and after the trainer
resumed with another cut of its tensors.

## Cause

Compaction went by count. And the size had no room for a second base.

## Fix

Stores [compact for room](../room.md), and the first three cases pass at 1.5 shares.

The fourth can't. Another cut is another layout, which shares no file with the old one, and the latest version must stay
until the new one has committed. That takes two shares, whatever a store does. So the guide was wrong, and `reshard
plan` now prints a size that has room for it. After `Full` the trainer can go on with its old cut, or with the new one
once the old versions are removed or the limit is raised.

## Test

`the_planned_disk_outlasts_a_dense_step_a_new_layout_and_a_lost_store_at_once` and
`a_full_store_says_why_and_is_a_problem_until_it_has_room`, in `crates/cli/tests/scenarios/room.rs`.

## Cost

The planned size is 4.3 shares for the real job.
