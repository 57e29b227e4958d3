# A majority of copied voters passed for a cluster that has moved

This bug is fixed for copied files, and open for images of whole disks.

## Found by

The developers, as a limit of the fix for [a backup that joined its original](restored-copy-joins-the-original.md).

## How it showed

The voters' folders were copied to spare hosts, and started behind a firewall with a URL that listed only those. The copies elected a leader.
Both clusters then committed version 2 of one model, with different contents.

## Cause

A voter takes a claim to an id unless another process answers at the old address. Originals behind a firewall are as silent as those
of a cluster that has moved.

## Fix

[A voter knows that its folder is a copy](../knowing-a-copy.md), and a majority of copies waits for an operator, at any addresses.
The first idea was to have a majority at new addresses wait. That stops a cluster whose addresses all change, and misses copies that keep theirs.

## Test

`test_copies_out_of_reach_give_no_number_that_the_originals_give`, `test_a_cluster_moves_by_copying_once_the_operator_vouches_for_the_copies` and
`up_refuses_a_copy_of_its_folder_until_the_operator_vouches_for_it`.

## Cost

To move most voters at once by copying, the operator deletes one file in each copy.

## Still open

Images of whole disks [can't be told](../knowing-a-copy.md#what-cant-be-known) from disks that have moved. The first test with `as_snapshot` is expected to fail.

## How it ended

It was not fixed, and no rule can fix it. A snapshot of a whole disk equals a power cut, from which the cluster must return unattended. It is now a limit of the [fault model](../../docs/guarantees.md#the-fault-model), and keeps its test.

That holds only where the images are all that the voters expect to hear. Where two or more stores don't vote, images of the voters alone now [wait for one of those](../a-stores-word.md).

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
