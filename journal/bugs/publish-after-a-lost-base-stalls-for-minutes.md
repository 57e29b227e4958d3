# The publish after a lost base stalled for minutes

## Found by

An independent tester of the core (a model).

## How it showed

Both copies of the bases of 16 extents rotted under 23 deltas. The next publish committed after 108 s, in which the nodes used 214 s of CPU.

## Cause

The writer had other stores take each chain over. Each of those tried to piece every state of the chain together from the damaged files, as repair does, while the commit waited.

## Fix

A hand-over that no source can give a state fails at once, since the writer has the bytes. It still mends a damaged file of the store's own.
The first script then commits after 18 s. Repair, which has no other way to the bytes, still spends about 90 s of CPU on its own search.
A hand-over also notes no [defeat](doomed-versions-are-lost-one-at-a-time.md), which would keep repair from a search that nobody has made.

## Test

`test_the_publish_after_a_lost_base_waits_for_no_search_for_its_pieces` in `python/tests/faults/test_hand_over.py`.

## Cost

A writer sends an extent whole where a search might have found its pieces. Each search is now a line of the store's log.
