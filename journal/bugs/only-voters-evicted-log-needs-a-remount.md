# The only voter's log needs a remount after its thin disk has filled

## Found by

A developer (a model), when `test_a_node_starts_while_its_voters_thin_disk_is_full` failed in 1 of 8 runs on a machine that was short of memory.

## How it showed

The pool got room again, and the only voter never came back.

## Cause

A failed sync leaves pages [only in the cache](thin-disk-reopen-destroys-the-log.md). If the kernel evicts them, ext4 gives EIO for those blocks until it is mounted again. Other voters [take a new log from the leader](unreadable-log-keeps-its-voter-out.md), and this one has none.

That is inferred for the failed run: the kernel was evicting on that machine, evicting the pages by hand gives the same log, and 30 more runs without that passed.

## Fix

It was first left open, since writing over the unreadable blocks would ruin the only log after a passing error. But whether it would can be tried beforehand.
Those blocks belong to the commit that failed, which nobody was told of, and ext4 reads a block again once it has been written.

So an opening that can't read some blocks of the database builds an image in memory, with zeros in their place. Only if that opens, passes its checks and has every commit that the voter has [counted](../knowing-a-copy.md) does it write the zeros.
The count is synced before each acknowledgement. The watermark was the first idea, but it may lag after a power cut. A folder with no count, such as a copy, is left as it is.

The tests that are about a failed sync alone lock the log's pages in memory.

## Test

`test_the_only_voter_returns_though_its_stranded_pages_were_evicted` in `python/tests/faults/test_failed_syncs.py`, and `a_block_may_be_cleared_only_if_no_counted_commit_needs_it` in `crates/raft/src/storage/tests.rs`.

## Cost

Such an opening has the database in memory twice. Other openings cost the same.
