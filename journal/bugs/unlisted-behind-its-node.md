# A running reader wasn't listed while its node was paused or had no catalog

## Found by

An independent tester of the core (a model).

## How it showed

`wait_applied` without `count` returned, and `readers()` lacked a reader that ran and could reach the leader.

| Its node | The reader | For how long |
|---|---|---|
| Was paused, and the process had found it silent already | Had fetched an old version from the stores | About 3.5 s |
| Ran, with a URL whose voters were gone | Was open, with no version | As long as the node stayed so |

## Cause

A reader reported by itself only once its node had failed. It waited 5 s for a paused one, which outlasted the opening. And it took any
answer for a sign that the node does its job, even one that said that the leader had heard nothing.

## Fix

A reader also reports by itself until its node says that the leader has it. The node gets a head start of 1 s, or half of the opening's
`timeout` if that is less, and none if it is known to be silent. The same holds after a node's restart, where the reader's own
report used to go stale behind a node that had no catalog.

Meanwhile the node is sent only its first report, again and again, so that the direct reports outrank it. Once the leader has that, the node gets a newer one and takes over.

## Test

`python/tests/faults/test_readers_behind_a_node.py`, with a test for each case.

## Cost

A reader that opens while the catalog takes over 1 s to answer makes its own connections to the leader, until its node has caught up. If it
has no network, its process then waits up to 2.5 s at exit, as it does after a restart of its node. Nothing changes for a sync.
