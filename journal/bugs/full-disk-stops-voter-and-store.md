# A voter that exited on a full disk took its store with it

## Found by

The documents admitted it.

## How it showed

Another program fills a voter's disk. The node exits, and its store's copies can't be read until there is room and it is
started again.

## Cause

A failed write of the log ends the Raft member, and a node didn't run without its voter.

## Fix

When the write failed for lack of room, only the voter stops. The store and the stager serve on, the node is unready, and `status` names it.
Once 4 MiB are free, the node [opens the log again](voters-wait-for-room-for-ever.md). The store [doesn't fill the disk itself](publish-fills-disk-and-stops-voter.md).

## What else was tried or weighed

This was first rejected, since a service manager would no longer see the failure. But a restart frees no space, and a node that is down turns one
full disk and one crash into an unreadable version. At first the whole node restarted, since every part of it
holds the voter, and a start is the path that is tested most. That [lost versions in memory](restart-for-room-drops-memory-versions.md).

## Test

`test_a_store_runs_on_when_its_voter_cannot_write`, in `python/tests/faults/test_absent_disks.py`.

## Cost

The failure shows in `status`, `/readyz` and the log, and no longer as an exit. A voter that is started on a full disk may still refuse to start.
