# A hold without a claim outlives its close

## Found by

An independent tester of the core (a model).

## How it showed

A reader took a hold while its node had no free file descriptor, or while the socket's disk was full. Later the node was restarted, or cut off for 35 s while the reader closed the hold.
The version stayed held, and `status --check` failed until `reshard release`.

## Cause

Where a node can't make a [claim](../holds-and-leases.md#proof-of-death), it holds the version a second time under the id of a holder that never speaks (`hold_unowned`), so that its next process can't end a live reader's hold.
Only that one process knows the id, and it gives up on its release after 30 s.

## Fix

**Open.** None of these was built, since a mistake in most of them ends a live reader's hold, which is worse than the waste.

| Option | Trouble |
|---|---|
| Give the reader the second id, and let its close release that too | It is the likeliest fix. It changes the messages between reader and node, and the reader must know that no neighbour relies on that hold. |
| Retry the release for ever | It covers the cut, but not the restart. |
| Release it when the node stops, or let it expire | A paused reader would lose its version. |
| Refuse a hold that can have no claim | A full disk under the socket would stop the host's reads. |

## Test

`test_a_hold_that_was_taken_beside_a_full_disk_ends_when_it_is_closed` in `python/tests/faults/test_holds.py` is expected to fail.

## Cost

The version keeps its room until `reshard release MODEL`.
