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

Once a host misses only one keeper's extents, that keeper has the link between the sites to itself. If it then takes as long again as the others did, the host asks the second keeper (`pull/last_keeper.rs`).
Parcels count for their extent's keeper even when they come through a relay, or a trickle through relays would look like other keepers at work.

| Option | Why not |
|---|---|
| A keeper leaves the table when its fetches fail. | Every outage of the link would empty the table, and a slow link fails no fetch. |
| The leader compares a site's keepers, and drops one. | It learns and tells by heartbeats, so the first sync, which is the worst, gains least. Each verdict moves bases, and a return needs a trial. Not built. |
| The host leaves the last keeper, and remembers nothing. | With frozen layers, a hot extent would cross twice in every sync. |
| The host waits twice as long as its last transfer took. | One sync behind a sick keeper would teach it to wait for that keeper for ever. Not built. |
| **The host leaves the last keeper, and remembers whether the second was quicker.** | Chosen. Patience grows only by such a trial, is kept apart for whole versions and patches, and always fades. |

These are virtual seconds of the slowest neighbour, behind a link of 1 MB/s and 80 ms. Each row is three syncs in a row, from the fault's first.

| Far hosts | The sick keeper | 20% changed | 20% again | Whole |
|---|---|---|---|---|
| 2 | Reaches only the leader | 2.0 | 1.3 | 2.1 |
| 12 | The same | 2.3 | 1.3 | 2.1 |
| 2 | Has a link of 4 kB/s | 1.9 | 1.4 | 3.0 |
| 4 | The same | 2.3 | 1.9 | 4.5 |
| 12 | The same | 1.9 | 1.4 | 3.0 |

A keeper that was sick in the last sync is no relay in the next, which [took 0.4 s off the fourth row's whole version](../only-changes.md).
Two sick keepers at once still look like a full link. The three faults weren't run again on real processes.

## Tests

`a_far_keeper_that_reaches_only_the_leader_holds_up_one_sync_at_most`, which was expected to fail, and `a_sick_far_keeper_is_left_in_every_sync_and_taken_back_once_it_is_well`, in `testing/sim/src/fleet/keepers.rs`.
In `pull/far/tests.rs`, the test that a waiting keeper isn't left had one keeper take 100 s and the other 20 ms, which is this very bug. It now has two late keepers of five.
