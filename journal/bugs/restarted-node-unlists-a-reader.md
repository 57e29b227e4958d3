# A wait passed over a reader whose node restarted while it was cut off

## Found by

An independent tester of the core (a model).

## How it showed

A host was cut off for over 6 s, and its node restarted meanwhile. As the link came back, a pending `wait_applied` without `count` returned, while that host's reader had the old version.
For a running reader that was a race. If the reader was paused and the node restarted once more, it happened on 8 of 8 hosts.

## Cause

The reader closed its [claim](paused-reader-leaves-the-list.md) as soon as the new node gave it another. The leader had yet to hear of that one, and still listed the reader under the old claim.
The node's first renewal left the old claim out, which the leader takes for the reader's end.

## Fix

A reader keeps the claims of nodes that have hung up until the leader has a later report, from the new node or from the reader itself. It then closes them all, so that a dead node's
lifeline keeps no dead neighbour listed. A reader that closes or dies loses them like any other claim.

It keeps 8 at most: the first 4 and the last 4. The leader would go by a dropped one only if that node had reached it, the answer was lost, and 4 more restarts followed with no word from either.

## Test

`test_a_reader_stays_listed_if_its_node_restarts_while_it_is_cut_off` in `python/tests/faults/test_paused_readers.py`. It also checks that a dead neighbour leaves the list, and that the claims are closed.

## Cost

While its host is cut off, a reader keeps one or two more descriptors for each restart of its node, up to 8 restarts. Nothing on the sync's path.
