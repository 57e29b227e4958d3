# The thread of votes outlasted a rank's exit on a busy machine

## Found by

A rehearsal of CI, at a load of 150 on 32 cores.

## How it showed

A rank still had the thread after its exit handlers had run. A daemon thread that comes back from torch while Python exits [aborts the process](../private-votes.md).

## Cause

The exit waited only 2 s for the thread to close its gloo group. That the thread was starved, and not stuck, is inferred: the failure came once, and left no trace of the thread.

## Fix

The exit waits for up to 20 s. It can't wait for ever, since gloo's constructor never returns if a rank dies while they connect.

## Test

`test_votes_need_nothing_of_the_jobs_group_and_end_with_it` in `python/tests/torch_sync/test_surroundings.py`, which is unchanged.

## Cost

A rank whose thread is stuck takes 20 s to exit, where it took 2.
