# A voter that exits on a full disk takes its store with it

## Found by

The documents admitted it.

## How it showed

Another program fills a voter's disk. The node exits, and its store's copies can't be read until there is room and it is
started again.

## Cause

A failed write of the log ends the Raft member, and a node doesn't run without its voter.

## Fix

Open. The store [no longer fills the disk itself](bug-publish-fills-disk-and-stops-voter.md), and the systemd unit
starts the node again without limit. It is one node's failure, and loses nothing.

## What else was tried or weighed

Running on without the voter was weighed and not built. The node would answer at a voter's address with no Raft behind
it, and a service manager would no longer see the failure. It would gain only the reading of copies that have a twin
elsewhere.

## Test

The expected failure `test_a_store_runs_on_when_its_voter_cannot_write`, in `python/tests/faults/test_absent_disks.py`.

## Cost

None.
