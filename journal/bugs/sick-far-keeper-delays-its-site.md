# A sick keeper at a far site delays every sync there

## Found by

An [independent check](../check-of-racks-keepers-and-archive.md) (a model), on real processes.

## How it showed

A far site had two reader hosts. One was made sick in three ways, and the other was timed. The machine was overloaded, but a healthy sync took about 0.1 s.

| The sick keeper | Its healthy neighbour |
|---|---|
| It reaches the leader, and no other store. | Each of three syncs took 8 to 12 s, also for a change of 70 kB. |
| It loses the stores' large packets. | The same |
| Its own link carries 300 kbit/s. | One read of 1 MB took 28 s. |

In the simulation, with four far hosts and 32 extents, the first fault made a sync take 9 virtual seconds, when the cut was no longer new. With the first version of keepers it took 48.6 s.
Every read ended, with the right bytes. No read took over 4 s with a paused keeper, or with these faults at the stores' site.

## Cause

At a far site a host doesn't leave a keeper for being late, because it can't tell a sick keeper from one that waits for the link between the sites. It therefore waits until the keeper gives up.
The keeper's heartbeats still arrive, so it keeps its share, and the next sync waits again.

## Fix

None yet. A keeper that left the table whenever its fetches fail would empty the table in every outage of the link. The leader could instead compare a site's keepers, and drop one that fails while most others succeed.

## Test

`a_far_keeper_that_reaches_only_the_leader_holds_up_one_sync_at_most`, in `testing/sim/src/fleet/keepers.rs`, which is expected to fail.
