# A slow disk stalls commits once 16 versions are unsaved

## Found by

An independent tester of writes and saving (a model).

## How it showed

With 1.5 s for each read on one of three stores, the 17th commit took over two minutes.

## Cause

Repair may copy from the very store that it replaces, so the trail fills, and the next commit waits for that store to
read back.

## Fix

A store that lags in reading back is repair's last source. It is no longer taken for a store that was away, which would get its chains back at once.
With [the rule for two holders](slow-holder-of-a-small-model-is-never-passed-by.md), none of 31 commits waited. The three changes weren't measured apart.

## Test

`test_sparse_commits_go_on_past_the_length_of_the_trail` in `python/tests/faults/test_slow_reads.py`.

## Cost

With no store to spare, commits still go at the pace of the slow disk once the trail is full.
