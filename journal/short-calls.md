# Loops of short calls

Superseded by [watches](watches.md), as to which promise gives way.

## The problem

A worker that polled with `stage(after=n, timeout=0.05)` got whole versions, which the node kept between calls, but never a sparse one of 1 GiB. Verifying its
patches took longer than a call, and each call began again. The same held for a reader without a node, for pulling what overwritten arrays lack, and for a
replica: the rank that had the version let it go when the vote timed out, so the ranks could take turns at having it for ever.

## Options

| Option | Why not, or why |
|---|---|
| Keep each kind of partial work: patches, sums, pieces | Each needs its own key and its own expiry, and the next kind is forgotten. |
| Run every staging as a task | In Python it would move to the one control thread, for all callers. |
| **Run it in the call, and make it a task only when the call ends first** | Chosen. One type serves staging and later pulls, and calls that don't time out are as they were. |

With it, that worker got steps of 0.1, 2, 5 and 15% after 2, 12, 15 and 53 calls, on a busy machine with a debug build.

## Three promises that can't all hold

The answer must be the newest version at some moment of *this* call; the call should end in time; and the loop must make progress. So a call that finds the work done
takes a fresh hold, and compares. It gets half a second for that whatever its timeout. If versions come faster than calls collect them, every result is stale.
Returning a stale one for `after=` was tempting, but both checkers treat `after=` as linearizable, and users may too. So the timeout gives way: after two overtaken
attempts, one call runs for as long as staging takes. A cancellation doesn't give way, so [a loop of cancelled calls may starve](bugs/cancelled-polls-starve.md).

An old error is no answer either. It is returned only if it comes twice for the same version.

## What kept work costs others

The first version kept the node's buffer lent. A scenario with room for one version then failed with `Full`, behind a read that had been cancelled. Now:

- A whole version that finishes in the background is given back to the node, which keeps it unless another read needs the room.
- An attempt is stopped when the reader asks for something else, but only once for each selector, or two that are polled in turn would starve.
- Work waits 30 s for the next call, and twice as long each time that none came, up to an hour. A fixed time would starve a worker that polls less often.

The simulation's judge named a call's hold by the last one that its process had asked for. Background work broke that in 6 of 600 seeds, all false alarms. It now
looks only at the calling task.

`store.get` keeps nothing between calls, since it has no handle to keep it in.
