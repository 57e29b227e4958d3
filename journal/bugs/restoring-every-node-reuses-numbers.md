# Restoring every node gave numbers again

This bug is fixed for copied files, and open for snapshots of whole disks and backups from release 0.3.

## Found by

The developers, as a limit of the fix for [a restored catalog](restored-catalog-is-accepted.md).

## How it showed

All nodes were stopped and backed up. The cluster committed version 2. Every node was then restored from the backup and started, with no force.
The check passed, and a new client committed other contents as version 2.

## Cause

A restored catalog was found out only by [a store or a client that had seen a later state](../named-reigns.md). Here no store has, and the folders
are byte for byte those of a cluster that was only restarted.

## Fix

[A voter knows that its folder is a copy](../knowing-a-copy.md), from what the file system says of its files. Restored voters wait for a force, and say so.

## Test

`test_a_cluster_that_is_restored_without_a_force_gives_no_number_again` and `test_a_backup_that_is_written_over_the_folders_waits_for_a_force`.

## Cost

A restore needs its force even if nothing was committed after the backup.

## Still open

A snapshot [can't be told](../knowing-a-copy.md#what-cant-be-known) from a restart. The first test with `as_snapshot` is expected to fail.

## How it ended

It was not fixed, and no rule can fix it. A snapshot of a whole disk equals a power cut, from which the cluster must return unattended. It is now a limit of the [fault model](../../docs/guarantees.md#the-fault-model), and keeps its test.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
