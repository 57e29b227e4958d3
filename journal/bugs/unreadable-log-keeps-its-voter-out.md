# A voter stayed out until its thin disk was mounted again

## Found by

The documents admitted it.

## How it showed

A sync of the log failed on a full pool, and the kernel dropped those pages. The pool got room, and the voter never returned.

## Cause

ext4 [gives EIO for such pages](thin-disk-reopen-destroys-the-log.md). The node took that for a passing error, and tried the log for ever.

## Fix

The node sets the log aside if a file of it can't be read, the disk takes a new file, and a leader answers without this voter. The last condition keeps voters that share a pool from all giving up
logs that a remount would bring back. A log that [can spare those pages](only-voters-evicted-log-needs-a-remount.md) needs no leader.

## Test

`test_a_voter_whose_stranded_pages_were_evicted_returns_without_a_remount`.

## Cost

A read error that would have passed can cost a voter its log, which the others send again.
