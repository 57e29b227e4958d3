# Two voters with old disks gave other bytes under one number

This bug is fixed for copied files, and for snapshots of whole disks wherever a store knows better.

## Found by

The documents admitted it.

## How it showed

Two of three voters were restored while the third was behind. They elected a leader that lacked a commit, and its number was given
again.

## Cause

Recovery allowed for one old disk at a time. With two, no voter has the commit, so nothing in their logs shows the loss.

## Fix

[A voter knows that its folder is a copy](../knowing-a-copy.md), and copies that could hide a commit between them elect nobody. An operator
then forces a majority, and the numbers leap.

Snapshots don't show. For those, [each leader names its entries](../named-reigns.md). A leader whose electors included a restarted voter
asks the stores before it answers anything, and stops if it lacks what they have seen.

## Test

In the voter simulation, `copies_of_most_voters_answer_nothing_until_they_are_forced_although_no_store_knows_better`, `sim::old_copies` and
`voters_with_old_disks_answer_nothing_that_a_store_knows_better_until_they_are_forced`. On real processes,
`test_restored_voters_give_no_old_latest_while_every_store_is_down`.

## Cost

The commit is still lost, since every copy of its entry is gone. Restored voters wait for an operator even if nothing was lost.

## While the stores are down

Voters on snapshots gave a new client their old `latest` until a store came up. They now [wait for a store's word](../a-stores-word.md), which costs an answer while all stores are down.
The same test with `as_snapshot` shows it, and so does `voters_with_old_disks_wait_for_a_store_however_often_they_elect`.

## What can't be fixed

The voters still answer if the store that vouches for them has missed the commit too, or if fewer than two stores don't vote and none that knows better is up. All that they reach then
[looks as after a power cut](../knowing-a-copy.md#what-cant-be-known), as when [every node goes back](restoring-every-node-reuses-numbers.md), whose test shows it.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
