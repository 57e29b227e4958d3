# Keepers

## The problem

Reader hosts dropped what they had passed on. Owners and relays served only a transfer that they were making themselves, so whoever read at another moment fell on the stores. Three workloads showed it.
When a fleet doubled, the newcomers took 5.5 times their link bound, and a sparse sync meanwhile took 5 s where it had taken 0.17. Readers that were one to four versions behind took 69% of their bytes from stores.
And a whole version crossed to a far site up to 2.25 times even with rosters for each site, since hosts left owners that waited for the link.

## A cache, or the readers' own arrays

The fleet has the model already, in its readers' arrays, and some other systems copy a newcomer's weights from there. I did not build that, so its column is reasoned and not measured.

| | A cache in the nodes | Copying from live readers |
|---|---|---|
| Memory | 1 to 1.5 models for each site: 2.2 to 3.3 GB a host in the real job, beside 8.9 GB of arrays | None |
| A joiner with another layout | Served | It needs a plan between every two views. Arrays that were cast or quantised can't give the stored bytes. |
| Laggards, and crossing once | Served, from the deltas | Not served: arrays have no history, and a new version is in nobody's arrays |
| Checking | Against the writer's seal | A piece has only its linear sum, which is no proof against a wrong source |
| A join that spans a version | A base never changes | The source must delay its own update for the join's minute, or the joiner starts again |
| The source's engine | Untouched | Its memory may be on a device, asleep or freed, and every copy crosses its bus |

Copying would serve one of the three cases, and make a serving engine wait for a joiner. The cache costs a quarter of a host's demand in host memory, which an inference host with its weights on GPUs has to spare.

## Who keeps an extent

| | Rendezvous hashing over all hosts | A table from the leader |
|---|---|---|
| The busiest of 32 keepers, with 32, 128 and 4,352 extents | About 3.5, 8.5 and 160, by the Poisson tail | 1, 4 and 136 |
| The fleet doubles | Newcomers win half of the extents while they have nothing | Filled buckets stay until the newcomers have been there for 30 s |
| 2,048 hosts, five changes a second | Every host needs every change: about 35 kB twice a second, or a protocol of differences | Under 4 kB a second for each host, which a test checks |
| State | None | Rebuilt from the hosts' heartbeats |

The table won. It has 1,024 buckets and at most 256 keepers, so its size is fixed, and seven departures in eight don't touch it. It doesn't depend on the layout, or it would arrive after the first publish. A small layout
uses only the first buckets, so each of 16 prefixes is dealt evenly by itself. I first meant to keep *every* prefix even, but then one host more shifts all later rounds of the deal. Hashing still picks each extent's second, where evenness matters less.

A site's clock runs only while one of its hosts is heard. Otherwise the first host back after an outage would be dealt the whole model.

## Owners stay

I had expected keepers to replace owners. But in the real job a host that wants columns would then take a 64th of each change uncut, beside its own 16th, and that is 25% more on the busiest link. So beside the stores the plan of owners starts from the
keepers, and leaves one only if another host costs a fifth less. A keeper that isn't the owner takes the delta from the owner 0.4 s after the sync, and the stores still send it once. At a far site the link between sites is the limit, so there the keeper always cuts.

Bases come free where a whole version passes through owners. Otherwise keepers fetch them between syncs, but only once a sparse version has come: a dense model would cost the stores one more copy in every step.
On twelve machines saving took 42 to 54 s during that filling, so I made the filling yield to it. A control without keepers then took as long, and I took the rule out again.
Nothing crosses between sites unasked, or a site that starts from a checkpoint would pull the model after all.

## Results

One machine of 32 cores, three alternating runs, with the last three workloads side by side. "Before" already has rosters for each site and coded bytes. The host was crowded during the third pair, the keepers' run most.

| | Before | With keepers |
|---|---|---|
| `two-sites --link-mbit 200`, a whole version: crossings in | 2.25, 1.76, 1.22 | 0.68 each time |
| The same: crossings back | 0.12, 0.11, 0.07 | 0.03 |
| The same: seconds, against 5.4 for the uncoded bytes | 13.0, 10.4, 7.2 | 5.5, 5.1, 5.0 |
| A change: crossings in and back, with all headers and the catalog's traffic | 1.08 and 0.15 | 1.10 to 1.13, and 0.13 |
| `laggards --link-mbit 40`: share from stores | 0.69, 0.68, 0.69 | 0.06 each time |
| `doubling --link-mbit 50`: newcomers, against a bound of 1.34 s | 7.3, 7.5, 7.3 | 2.1, 2.1, 2.0 |
| The same: models sent by stores, that sync's change included | 1.26 to 1.29 | 0.025 |
| The same: the sync meanwhile, against about 0.17 s | 5.0, 5.0, 4.8 | 0.22, 0.27, 0.41 |
| `real-slice --link-mbit 2000`: median and worst sparse sync | 0.47 and 0.49, 0.50 and 0.52, 0.49 and 0.54 | 0.48 and 0.51, 0.46 and 0.51, 0.58 and 0.62 |
| The same: the nodes' CPU-seconds in nine versions, with the one filling of 2.2 GB | 50, 53, 52 | 58, 57, 62 |

Keepers held 1.5 models in `real-slice`, 2.25 in `doubling` and 4.4 in `laggards`, where versions come so fast that most of it was cuts. They now drop an extent's cuts when they cut a later state, and one further run held 1.3 in `real-slice`.
All keepers together spent 0.25 s on rebuilding and checking in `doubling`, and 0.17 s on folding in `laggards`.

The newcomers miss the aim of 1.3 times their bound. I guessed that they waited for twins that had the version already, and left those out as relays. That further run took 2.07 s all the same, and its sync meanwhile took 1.19 s.
I put that down to a newcomer being the courier, since a host gives couriers one second. So loading hosts are no longer couriers, and they pace what they relay. Three later runs had both changes, and a check after every parcel.
The sync beside the newcomers then took 1.04, 1.37 and 1.15 times the usual, and the newcomers still 1.5 times their bound. Rebuilding and checking took 0.54 to 0.73 s in `doubling`, where it had taken 0.25.

Those runs are in [the manual](earlier-figures.md#joiners-laggards-and-far-sites). They miss two more aims. A change of 3 MB sends 0.12 of its size back, against 0.05, and a whole version 0.03, so I take most of that for heartbeats.
And the trainer's site took 1.3 to 1.5 times as long with far readers, against 1.1. Those readers' 32 hosts share its cores, as other workloads did, and no run told that cause from others. Nor is the one run of `real-slice` with 139 CPU-seconds explained.

## What each rule gains

These are from the simulation, each before and after that one rule.

| Rule | Without it | With it |
|---|---|---|
| A site counts as wanting only a part once its demands have stood for 2 s. Two of 16 hosts had started a moment early, and took cuts that then crossed again uncut. | 1.5 to 1.7 models | Under 1.1 |
| A joiner borrows no idle store for what a keeper has. | Stores sent 0.107 models during a join, of which two syncs were 0.089 | Under 0.1 |
| With little room, a fold leaves one delta. | From the eighth version on, 1.3 copies of each change | Under 1.3 in all twelve |

A joiner's parcels go out in slices that keep about 20 ms in the link's queue. I had planned to stop bulk while a sync is in flight. But a keeper learns of a sync through that very queue, which held 0.6 s of parcels at 50 Mbit/s by my reckoning.
With a short queue no signal is needed: patches are written at once, and the next slice waits behind them.

## Keepers as a last source

Repair could take an extent from a keeper as it does from an archive, and the version would keep its number. But the leader would have to remember an operator's consent, and bytes from a less trusted host would stand under an old name.
So `reshard rescue` publishes a new version, by the path that imports take. It costs the stores a whole model where repair would copy only what was lost, and it needs no change to repair.

## What it doesn't do

Far sites have since got [spare keepers](spare-keepers.md).

- It doesn't leave a far site's keeper whose own link is slow. For a while hosts passed over one that the leader had marked slow, but laggards' changes then crossed 1.16 times. I weighed leaving the last keeper once the others have long finished. But with frozen layers most keepers finish at once, and the hot extents would then always cross twice. [That rule came later, with a memory](bugs/sick-far-keeper-delays-its-site.md).
- Shares are equal, and ignore the keepers' budgets. A keeper with too little room passes cut parcels on.
- A check of a base stands for 2 s. Checking for every parcel would read an extent once for each column of readers. Stores and owners trust their memory for longer. [That gave wrong bytes, and has ended](bugs/keeper-trusts-a-recent-check.md).
- A site that wants a part keeps cuts, and not deltas. So there each distinct lag crosses by itself.
