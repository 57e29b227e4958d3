# A node doesn't start while its voter's thin disk is full

## Found by

An independent tester of a fix (a model).

## How it showed

A node was restarted after a failed sync of its log, before the pool had room. It exited with ENOSPC, store and all. After many kills during that opening, ext4 gave EIO until it was mounted again. No pin was lost.

## Cause

By reading: [writing the stranded pages again](bug-thin-disk-reopen-destroys-the-log.md) fails, and `Folder::prepare_log` takes that for fatal. It also drops those pages from the cache before it writes them.

## Fix

Open. None has been tried. The node should start without its voter, as it runs on without it. The fix that caused this stays, since the logs were destroyed without it.

## Test

The expected failure `test_a_node_starts_while_its_voters_thin_disk_is_full`, in `python/tests/faults/test_failed_syncs.py`.
