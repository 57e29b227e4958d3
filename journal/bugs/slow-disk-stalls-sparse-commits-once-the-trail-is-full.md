# A slow disk stalls commits once 16 versions are unsaved

## Found by

An independent tester of writes and saving (a model).

## How it showed

With 1.5 s for each read on one of three stores, the 17th commit took over two minutes.

## Cause

Repair may copy from the very store that it replaces, so the trail fills, and the next commit waits for that store to
read back.

## Fix

None yet: this is open. Nothing was tried, for lack of time. A store that is an obstacle should be nobody's first
source.

## Test

`test_sparse_commits_go_on_past_the_length_of_the_trail` in `python/tests/faults/test_slow_reads.py`, an expected
failure.

## Cost

None yet.
