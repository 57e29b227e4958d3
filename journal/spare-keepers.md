# Spare keepers

## The problem

A far site had one keeper for each extent, and a second copy only under ten hosts. So whatever a replaced host had kept crossed the link again, and the other hosts' syncs waited behind it.
A keeper with a slow link stayed the first source. Hosts left it only after twice the usual time and 0.6 s, in every sync, and two such keepers looked like a full link.

The goals were 1.3 times the usual sync and 0.2 models when half of the hosts are replaced, and 1.5 times and 1.3 crossings for a slow or dead keeper.

## How many copies

If a random half of n hosts goes, an extent loses all of k copies with this chance. It is the floor of what must cross again, before coding.

| Copies | 12 hosts | 16 | 64 | Memory, in models |
|---|---|---|---|---|
| 1 | 0.50 | 0.50 | 0.50 | 1.5 |
| 2 | 0.23 | 0.23 | 0.25 | 3 |
| **3** | 0.09 | 0.10 | 0.12 | 4.5 |

Two copies in different racks survive one rack, but no placement helps against a random half. They reach 0.2 only as coded bytes of bf16, and not for FP8. So there are three. For 140 GB on 64 hosts that is 10 GB each.
Spare copies take only the room that is left, second copies before third ones, so a small budget gives what it gave before.

The rival was to copy from the arrays of live readers. It would lose nothing while one replica of the same layout survives, and needs no memory. I didn't build or measure it: three copies reach the goal, and [its limits](keepers.md#a-cache-or-the-readers-own-arrays) stand.
A random half of the hosts also leaves a given slice with no live reader in 9 to 12% of cases, if there are three replicas.

## Who the spares are

| Option | Outcome |
|---|---|
| The leader lists them in the table | Built first. A table grew from 2 to 4 kB. On the simulation's link of 16 kB/s the catalog's bytes went from about 190 to 275 kB, and on one seed of three a read never ended. |
| **The table names racks and unfit hosts, and each host hashes** | Chosen. The catalog's bytes are as before. No host gets over twice an even share, or the only host of a rack would keep everything. |

- A dead keeper's bucket goes to its first spare. I first gave it to the spare with the fewest buckets, but hosts with the last table were already asking the first, and the change crossed for both.
- A node that restarts at its address used to keep its seats, with nothing in them. It now counts as a new host.
- Hosts that are loading get no buckets and are asked last. Otherwise a newcomer became a first spare, and fetched the same delta as the one that it had displaced.
- A keeper begins no crossing of a base while its host takes patches, for up to 2 s in every 2.5. Bytes that are on their way aren't stopped.

## Slow keepers

A host used to leave only the last keeper, once that had taken as long again as all others. But a keeper that has the link to itself needs only about its share of that time. So the last quarter now get twice their share, and at least a fifth.
Leaving sooner broke the old proof of sickness, which was that the spare took less than the sync so far: a keeper with a hot extent passes that too. The proof is now that the spare took less than the keeper had had the link to itself.

The hosts' verdicts go to the leader, which passes a keeper over for five minutes, as a relay too. I weighed the roster's own mark of slow hosts. It needs the slow host to finish its pull, sees nothing of a link that is slow only outwards, and is set by noise.
Over a quarter of slow keepers still look like a full link: with five of twelve, the first sync [took 5.9 times as long, and crossed 2.6 times](bugs/slow-keepers-are-misjudged.md#fix).

## Results

The simulation has twelve far hosts, 40 ms away, with 10% changed. The fault strikes a third into a sync. Times are the other hosts' worst, over the undisturbed sync.

| | Before | Now |
|---|---|---|
| A tenth of one keeper's link, where hosts' links bound a sync of 3 s: that sync, and the next five | 1.7, then 1.0 to 1.6 | 1.2, then 0.9 to 1.2 |
| The same with two keepers | 4.9, then 2.6 to 5.0 | 1.25, then 0.9 to 1.05 |
| The same two: crossings | 1.3 to 1.8 | 1.04 to 1.19 |
| One keeper, where the site's link bounds a sync of 1.1 s | 1.8, then 1.3 to 1.8 | **1.6**, then 1.0 to 1.1 |
| A keeper is paused in such a sync | 2.5 | **1.6** |
| Half of the hosts are replaced, 2 MiB: models that cross again | 0.33 to 0.37 | 0.05 to 0.11 |
| The same: that sync | 2.2 to 3.6 | **2.0 to 2.4** |
| The same with 16 MiB, and links eight times as fast | Not run | **1.1 to 1.45** on 29 seeds, 1.3 in the median, and 0.04 to 0.14 models |
| The same where hosts' links are the bound | Not run | **1.7 to 2.1**, then 1.4 to 1.5 |

The rules came in two steps. The spares, the leader's verdict and the sooner leaving gave the crossings, and syncs of 1.4 to 1.6 with one slow keeper. But two slow keepers still cost the first sync 7 times, since each parcel that trickled in started the wait again.
Fixing the tail once it has begun mended that. Sparing loading hosts and holding bases back took the replaced half from 2.3 to 2.8 down to 2.0 to 2.4.

With 2 MiB a change is 100 kB, and the sync's own bytes used a sixth of the link while the newcomers started. I take the rest for their handshakes, tables and manifests. Where hosts' links are the bound, the survivors must send twice as much, beside the newcomers' loads.
Short syncs miss 1.5 because no keeper is left before 0.3 s and four round trips.

On real processes, `far-half-replaced --link-mbit 100` ran once on each side, on four cores of a busy machine. The earlier code was release 0.6.

| | Before | Now |
|---|---|---|
| The others' syncs, against the undisturbed | 3.5 and 4.0 s, against 0.82 | 1.08 and 1.10 s, against 1.02 in a build that is less optimised |
| Models that cross again, coded | 0.33 and 0.34 | 0.12 and 0.11 |

`far-sick-keepers --link-mbit 25` ran once in the same way. The undisturbed sync took 0.91 s, and crossed 1.04 times with its headers.

| A keeper | The others' sync, s | Crossings |
|---|---|---|
| Is killed | 0.90 | 1.12 |
| Is paused | **1.52** | 1.24 |
| Is left with a tenth of its link | **1.56** | 1.17 |
| Stays so, in the next three syncs | 0.91 to 0.94 | 1.05 |
| Stalls for ever longer, in four syncs | 1.18 in the median, and **1.47** at worst | 1.06 |

## On a quiet machine

Release 0.6 and 36f0af7b ran the first eight versions of `far-half-replaced` in turn, three times each, on 32 AMD EPYC cores with links of 100 Mbit/s. A range is over the three runs.

| | 0.6 | With spares |
|---|---|---|
| An undisturbed sync, s | 0.72 to 0.75 | 0.72 to 0.73 |
| The others' sync while half of the hosts are replaced, s | 2.10 to 2.63 | 0.74 to 0.85, which is 1.03 to 1.17 times the usual |
| The newcomers' load, s | 5.6 to 6.1 | 2.3 to 3.0 |
| MB from the stores in that version, of a model of 67 MB and a change of 3 MB | 25.0 | 9.5 to 11.7 |
| MB that the site's hosts receive in an undisturbed sync | 15 | 21, after about 80 more once to fill the spares |
| A sync of 2% on links of 1,000 Mbit/s, ms | 209 to 248 | 199 to 208 |

So spares cost a sync no time here, but two fifths more traffic inside the site. In the same runs `small-version` took 8.2 to 8.8 ms, against 0.6's 7.3 to 9.1.
