# `status` doesn't name a voter's full disk

## Found by

An independent tester of copies and restores (a model).

## How it showed

A voter whose disk was full had dropped out, and `status` called it "starting or stopping". The check failed, but only the node's log named the disk.

## Cause

A heartbeat says that the node is unready, and not that its voter has failed.

## Fix

Open. None has been tried. The heartbeat could carry the voter's error, as it does the trouble of a store's disk.

## Test

The expected failure `test_the_status_names_the_full_disk_of_a_voter`, in `python/tests/faults/test_open_voters.py`.
