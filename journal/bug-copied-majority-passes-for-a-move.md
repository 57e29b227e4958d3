# A majority of copied voters passes for a cluster that has moved

This bug is open.

## Found by

The developers, as a limit of the fix for [a backup that joined its original](bug-restored-copy-joins-the-original.md).

## How it shows

The voters' folders are copied to spare hosts, and started behind a firewall with a URL that lists only those. The copies elect a leader.
Both clusters then commit version 2 of one model, with different contents.

## Cause

A voter takes a claim to an id unless another process answers at the old address. Originals behind a firewall are as silent as those
of a cluster that has moved.

## What was weighed

[An id counts at one address](one-id-one-process.md) has the options. Tying a folder to its machine forbids restoring on a new host. Moving an
id only through the log keeps most voters from moving at once. Neither was built.

## What a fix would take

The copies can't tell the two cases apart, so an operator would have to. A majority at new addresses would wait for a command, and its numbers
would leap as after a force. A cluster whose addresses all change would then no longer return by itself, and copies that keep their
addresses on another network would still pass. Until then, try a backup only as the guide says, and publish nothing to it.

## Test

`test_copies_out_of_reach_give_no_number_that_the_originals_give` in `python/tests/faults/test_backups_apart.py` is expected to fail.
