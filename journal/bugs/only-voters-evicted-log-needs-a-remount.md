# The only voter's log needs a remount after its thin disk has filled

## Found by

A developer (a model), when `test_a_node_starts_while_its_voters_thin_disk_is_full` failed in 1 of 8 runs on a machine that was short of memory.

## How it showed

The pool got room again, and the only voter never came back.

## Cause

A failed sync leaves pages [only in the cache](thin-disk-reopen-destroys-the-log.md). If the kernel evicts them, ext4 gives EIO for those blocks until it is mounted again. Other voters [take a new log from the leader](unreadable-log-keeps-its-voter-out.md), and this one has none.

That is inferred for the failed run: the kernel was evicting on that machine, evicting the pages by hand gives the same log, and 30 more runs without that passed.

## Fix

Open. Writing over the unreadable blocks would ruin the only log after a passing error, so nothing was built. The guide to disks says to remount.

The tests that are about a failed sync alone now lock the log's pages in memory.

## Test

`test_the_only_voter_returns_though_its_stranded_pages_were_evicted` in `python/tests/faults/test_failed_syncs.py` is expected to fail.

## Cost

None.
