# Two voters with old disks gave other bytes under one number

This bug is fixed for copied files, and open for snapshots of whole disks.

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

## Still open

Voters that go back to snapshots give a new client their old `latest` while every store is down. They
[can't be told](../knowing-a-copy.md#what-cant-be-known) from voters that have restarted, and waiting for a store would stop a cluster whose
stores come and go with its jobs. The same test with `as_snapshot` is expected to fail.

[One snapshot is enough](copies-one-copy-and-one-snapshot.md) if another voter is a copy or has lost its log.

## How it ended

It was not fixed, and no rule can fix it. A snapshot of a whole disk equals a power cut, from which the cluster must return unattended. It is now a limit of the [fault model](../../docs/guarantees.md#the-fault-model), and keeps its test.
