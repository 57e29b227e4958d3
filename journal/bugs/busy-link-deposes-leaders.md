# A busy link was taken for a wrong MTU

## Found by

An independent tester of the fix for a leader with a wrong MTU (a model).

## How it showed

Readers filled the voters' links, which had 8 Mbit/s and queues of 60 kB. Leaders blamed the MTU and gave way once or twice in 90 s, in
four of four runs. In two of them, pins timed out after 8 s. Without the echoes, the same load changed no leader.

## Cause

Our own test for a wrong MTU. It wrote 9,500 bytes at once, and gave up after two tries. Linux hands such a write to the link's queue as
one piece, so a queue that readers keep nearly full has no room for it, while single packets get in.

## Fix

The echo is as long as one full packet of its connection (`TCP_MAXSEG`). That still meets a wrong MTU, and needs little more room than a reader's
packets do. A link is bad only if 16 overlapping tries all fail, each followed by an echo of 900 bytes that passes.

## What didn't work

The 16 tries alone, with 9,500 bytes each: a leader was deposed in one run of five. We had taken the losses for independent. Counting a link as
sound while the node sends much was rejected on paper, since those bytes may take another path, and the load may be another program's.

## Test

`test_readers_that_fill_the_links_depose_no_leader` in `python/tests/faults/test_bad_moments.py`, and
`a_leader_keeps_its_seat_on_links_whose_queues_drop_most_large_messages` in `crates/raft/src/sim/seats.rs`.

## Cost

A wrong MTU is found 2 s later, and such a link gets up to 16 new connections in each round. A path that carries less than about 1,100 bytes
in a packet is no longer told from one that is cut.
