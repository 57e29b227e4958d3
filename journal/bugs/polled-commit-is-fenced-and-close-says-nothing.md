# A poll of a commit let the next writer fence it in silence

## Found by

An independent tester of the fixes for closing (a model).

## How it showed

A single rank called `commit.wait(0)` on a pinned publish, and opened its next writer. The publish was fenced, and
`store.close()` succeeded.

## Cause

A timeout counted as an error that the caller had seen, and so as giving the publish up.

## Fix

A timeout counts only among several ranks. There it must, since it is how a rank learns that another never published,
and the guide's recovery reopens after it.

## Test

`test_a_single_ranks_poll_gives_no_publish_up` in `python/tests/test_closing.py`.

## Cost

A single rank's new writer waits for a commit that is slow.
