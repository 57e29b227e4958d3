# Restoring every node gives numbers again

This bug is open.

## Found by

The developers, as a limit of the fix for [a restored catalog](bug-restored-catalog-is-accepted.md).

## How it shows

All nodes are stopped and backed up. The cluster commits version 2. Every node is then restored from the backup and started, with no force.
The check passes, and a new client commits other contents as version 2.

## Cause

A restored catalog is found out by [a store or a client that has seen a later state](named-reigns.md). Here no store has, and the folders
are byte for byte those of a cluster that was only restarted.

## What was done

A client that saw the later state refuses the older catalog. The guide's recipe forces a majority, so that the numbers leap. Neither protects
a new client of an operator who leaves the force out.

## What a fix would take

State that a backup doesn't carry. Numbers could leap by the clock whenever all voters have restarted, but then every power cut would break
programs that count on the next number. A node could record its folder's inode, which shows a copy but not a disk's snapshot. Neither has been tried.

## Test

`test_a_cluster_that_is_restored_without_a_force_gives_no_number_again` in `python/tests/faults/test_full_restores.py` is expected to fail.
