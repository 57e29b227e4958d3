# A hung disk on a reader's host stopped every read that needed a spill file

## Found by

An independent tester of the core (a model).

## How it showed

Writes to the node's disk hung. Its keepalives went on, so its readers never turned to the stores. If making the file
hung, the whole node stopped.

## Cause

Nothing timed a spill file's calls, and the file was made on the node's own threads, under two locks.

## Fix

The folder counts its calls. If some are out and none has ended for 15 s, stagings there fail as `Unavailable` and no
new one begins, so readers do without the node. The file is now made at its first use, on a thread that may block.

The node logs this, and `status` names the folder. On a store it calls that disk slow, since the extents may be on another,
and a hang would have them copied elsewhere. A reader that is itself reading the file when the disk
hangs waits for the disk.

## Tried and rejected

A timeout on each write. The scheduler cancels late requests and asks again, so no one write need ever be waited for
that long.

## Test

`test_a_reader_does_without_a_node_whose_spill_disk_hangs` in `python/tests/faults/test_own_node.py`. Its first form
passed without the fix, since the hang struck the making of the folder, and a node that stops altogether is left after 5
s. `test_the_status_names_a_stagers_hung_spill_disk` is in the same file.

## Cost

Such readers stage the version in their own memory. Pulling ahead learns that the disk is full only from its first
parcel.
