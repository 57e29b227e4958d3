# The worst of 300 syncs waited for a paused store

## The run

`reshard bench eventful --link-mbit 1000` ran once, as a release build of edd8ea00, on a fresh VM with 32 AMD EPYC cores. It took 11 minutes. The readers checked 121 GB, and no byte was wrong and no read failed.

The model has 67 MB, of which 0.2 to 10% changes. Six stores in three racks serve eight reader hosts at each of three sites: at home, 40 ms away and 150 ms away. The largest change needs 0.12 s on a site's link.
So the roofline of a sync is the commit, 0.06 s, and three or four round trips to the farthest site: 0.5 to 0.7 s. Everything beyond that is a wait.

These are the seconds until the slowest healthy reader at any site had the version. With under 100 versions, the 99th percentile is the worst.

| Event | Versions | Median | p99 | Worst |
|---|---|---|---|---|
| Undisturbed | 193 | 0.60 | 1.05 | 1.06 |
| After a fault | 23 | 0.61 | | 1.09 |
| A replica is replaced at each site | 50 | 1.65 | | 2.12 |
| A store is killed | 3 | 0.72 | | 0.74 |
| A store loses its disk | 2 | 0.63 | | 0.66 |
| A rack is killed | 3 | 0.63 | | 1.43 |
| The leader is killed | 2 | 2.00 | | 2.05 |
| A stager is killed | 2 | 0.61 | | 0.63 |
| A store is paused | 2 | 4.45 | | 4.47 |
| The leader is paused | 3 | 5.12 | | 5.27 |
| A rack is paused | 2 | 5.44 | | 5.97 |
| A relaunch | 2 | 0.76 | | 0.78 |
| A relaunch with another mesh | 2 | 1.67 | | 1.68 |
| A rolling restart | 10 | 1.31 | | 2.27 |
| All | 299 | 0.64 | 5.12 | 5.97 |

## The worst three

| Version | What was paused | Commit, s | At home | 40 ms away | 150 ms away |
|---|---|---|---|---|---|
| 260 | A rack, with the leader | 2.99 | 3.01 | 5.27 | 5.97 |
| 20 | The leader, which also stores | 1.33 | 1.89 | 5.27 | 4.28 |
| 284 | The same | 1.16 | 1.51 | 5.12 | 4.31 |

The seven pauses were the seven worst syncs. A killed process closes its connections, but a paused one is only silent, as a machine without power is. The elections were not the trouble, at about 1.1 s.

- **Far sites waited 4 s.** A repeat with `RESHARD_LOG=reshard_stager::pull=trace` showed keepers' requests to the paused store that brought no byte in 4.0 s. Hosts at home left that store after 0.6 to 0.7 s.
- **A rack's commit waited 1.5 s.** The new leader of version 260 logged "silent for 1.5s" for a store, 1.76 s after its election. It passed a slow store by only if that was the last one, and a rack has two.

## A far site leaves a quiet store

The 4 s have a [reason](thin-links.md): a full link loses packets, and what is given up crosses twice.

| Option | Why not, or why |
|---|---|
| A shorter patience | A host can't tell a silent store from a full link, and would give up on every store behind it. |
| Leave a store when the manifest names a stand-in for it | The manifest comes only with the commit, and names none if the store stops after that. |
| Ask both holders | Every change would cross twice. |
| **After 0.6 s and a round trip without a sign of life, ask the other holder a short question** | Its answer crosses the same link later, so the link isn't the cause. If the link is full or cut, no answer comes and nothing moves. |

A host moves a parcel this way only once, and only between parcels, so a mistake costs what was in flight. The quiet store stays last on the parcel's route, in case the other lacks the extent.
A store that stops in the middle of a parcel still gets its 4 s. That parcel may be 32 MiB, and one connection's lost packets would look the same.

To see what the rule costs, 32 hosts read behind 10 Mbit/s and 150 ms. No request was left. Changes crossed 1.27 to 1.29 times with the rule and without it.

## A commit passes several stores by

The leader now passes all late stores by together, once each extent has some store that has answered. That needs no names of racks, and never sends a rank away from every copy.
It does so only where stand-ins can take their deltas. Several sole holders may all be reading their chains back, and passing those by would send their extents whole.

My first version kept the old limit of one pass for each publish. A sweep of the pause over the commit found a moment that took 2.3 virtual seconds: one of the rack's stores had confirmed
just before, and was found silent only in the second round. So a publish may pass stores by twice, and each store once.

## What each rule gains

The tests in `testing/sim/src/fleet/pauses.rs` pause stores at each tenth of a sync. Each rule was turned off alone. These are virtual seconds.

| | Undisturbed | Without the rule, at the first bad moment | With it, at the worst moment |
|---|---|---|---|
| A sync 80 ms away, with a paused store | 0.6 to 0.8 | 4.47 | 1.53 |
| A commit, with a paused rack | 0.18 | 2.69 | 1.36 |

## The second run

The first 162 versions, which have every kind of event, ran once more with a6b764c6. The rolling restart was now an upgrade to the pretended next release. That commit has other changes too.
The readers checked 65 GB, and all was right.

| Event | Versions | Median, s | Worst, s | Worst beside the trainer, s |
|---|---|---|---|---|
| Undisturbed | 100 | 0.64 | 1.14 | 0.32 |
| The version after a fault | 12 | 0.75 | 1.10 | 0.23 |
| A replica is replaced at each site | 27 | 1.60 | 2.03 | 0.91 |
| A store, a rack or a stager is killed, or a store loses its disk | 5 | | 0.80 | 0.34 |
| A store or a rack is paused | 2 | | 1.35 | 1.35 |
| The leader is killed | 1 | | 1.98 | 1.43 |
| The leader is paused | 2 | | 2.67 | 1.74 |
| The trainer is relaunched | 1 | | 0.74 | 0.08 |
| The trainer is relaunched with another mesh | 1 | | 1.66 | 0.09 |
| Every node is upgraded in turn | 10 | 1.20 | 2.27 | 0.24 |
| All but the first version | 161 | 0.74 | 2.67 | 1.74 |

| The worst of those versions, s | Before | After |
|---|---|---|
| A store is paused | 4.42 | 1.33 |
| The leader is paused | 5.27 | 2.67 |
| A rack is paused | 4.91 | 1.35 |
| A rolling restart, or upgrade | 2.27 | 2.27 |
| Undisturbed | 1.05 | 1.14 |

The undisturbed median rose from 0.60 to 0.64 s, and at home from about 0.07 to 0.10. This VM's cores waited 458 s for its host's, against 24 s in the first run, which may explain that.
The pause of a rack that has the leader, which was the worst sync of all, comes at version 260, and was not in this run.

## The third run

All 300 versions ran once with 544b6e43, the upgrade included. The readers checked 121 GB, and all was right. [The manual](earlier-figures.md#the-worst-sync-of-a-long-run) has each event.
Against the first run, the median stayed at 0.64 s, the 99th percentile fell from 5.12 to 2.51, and the worst from 5.97 to 2.73. These five were the worst, and none was traced.

| Version | Event | Commit, s | At home | 40 ms away | 150 ms away |
|---|---|---|---|---|---|
| 20 | The leader is paused | 1.54 | 1.79 | 1.89 | 2.73 |
| 284 | The same | 1.14 | 1.58 | 1.64 | 2.59 |
| 140 | The same | 1.38 | 1.41 | 1.80 | 2.51 |
| 161 | Six stagers are upgraded | 0.07 | 0.08 | 0.53 | 2.42 |
| 260 | A rack is paused | 0.95 | 2.37 | 1.03 | 1.34 |

Some events' worst syncs rose since the first run: a killed rack from 1.43 to 1.67 s (and its median of three from 0.63 to 1.65), a killed leader from 2.05 to 2.27, replaced replicas from 2.12 to 2.32,
the roll from 2.27 to 2.42, and a relaunch from 0.78 to 0.93. The worst `sync_s`, which counts the hosts that a fault hit, was 4.0 s, when replicas were replaced.

## What is left

A paused leader is still the worst, but within the aim of 3 s more than usual. Next come syncs at the farthest site when hosts there are restarted or replaced: up to 2.3 s against 0.6.
That misses the aim of twice the undisturbed time for a rolling restart. So does the worst at home, with 0.24 s against 0.10.

A trace of such a restart, on a busy machine, showed the two hosts that had come back one version earlier. Their keepers answered in two waves of 0.65 s, one after the other.
Each is four round trips, as a new connection to a store and one request need. A node could dial the stores as soon as it becomes a keeper, which was not tried. Replaced hosts were not traced.
