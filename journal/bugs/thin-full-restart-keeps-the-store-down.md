# A node doesn't start while its voter's thin disk is full

## Found by

An independent tester of a fix (a model).

## How it showed

A node was restarted after a failed sync of its log, before the pool had room. It exited with ENOSPC, store and all. After many kills during that opening, ext4 gave EIO until it was mounted again. No pin was lost.

## Cause

[Writing the stranded pages again](thin-disk-reopen-destroys-the-log.md) failed, and the node took any failure to open its log for fatal.

## Fix

If a log that exists gives ENOSPC or EIO, the node starts without its voter. It tries the log after 2 s, and then every 16 s at most, and starts again once that opens.
Meanwhile it isn't ready, and closes the other voters' connections. To them it is down: as a witness it would answer with the voter's id, and without what its log has promised.

The first attempt took only ENOSPC. About one restart in fifty still failed, with an EIO that lasted. Opening dropped the stranded pages from the cache to compare them with the disk,
and the test's kill came just as the voter tried its log again, before it had written them. The disk is now read directly, and the pages stay. Only a file system without direct reads has them dropped.

Pages that the kernel itself evicts still give EIO until the disk is mounted again, but the store now runs meanwhile.

## Test

`test_a_node_starts_while_its_voters_thin_disk_is_full` and the three tests after it, in `python/tests/faults/test_failed_syncs.py`.

## Cost

The voter's return takes one clean restart of the node, in the same process. A node whose log can't be read shows that in its own log and in `/readyz`, and no longer by exiting.
