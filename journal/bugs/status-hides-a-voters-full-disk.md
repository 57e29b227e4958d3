# `status` didn't name a voter's full disk

## Found by

An independent tester of copies and restores (a model).

## How it showed

A voter whose disk was full had dropped out, and `status` called it "starting or stopping". The check failed, but only the node's log named the disk.

## Cause

A heartbeat says that the node is unready, and not that its voter has failed.

## Fix

A voter that has stopped for lack of room answers the leader's appends with that error, and the leader keeps it as the voter's trouble. For a voter whose node is alive,
`status` now gives that trouble before "starting or stopping".

The heartbeat could have carried the error, but that changes the protocol, and its field for a store's disk would stop the store's copies from counting.
Without a leader there is no status, and only the nodes' logs name the disks.

## Test

`test_the_status_names_the_full_disk_of_a_voter`, in `python/tests/faults/test_full_voters.py`.

## Cost

One short lock for each append that the leader sends.
