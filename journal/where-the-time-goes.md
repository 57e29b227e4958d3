# Where the real job's time goes

## The question

At full size, which phase of a sync is furthest from the hardware's limit, and do the machines compute, send, use their disks or wait in it? Is the tail a slow machine, more work, or waiting?
One machine can't tell: the readers' arrays alone are 560 GB, and a tail needs machines that differ. The smallest cluster that can is the job's own 96 hosts.

## What ran

`halvard-real` ran once at d44b4008, with no pause between versions: a first version, seven of 2%, two of 10%, two of 30%, and three more of 2%, in the second of which the leader began to limp.
The 96 VMs had 4 cores and 16 GiB, and not all had AVX-512. Their links ran through tunnels on their own cores. The readers checked 8.4 TB, with no wrong byte and no failed read.

| Probed, all machines at once | Median | Least |
|---|---|---|
| Link | 195 MB/s | 16 MB/s |
| Copying memory on all cores | 16.3 GB/s | 8.5 GB/s |
| Synced writes | 236 MB/s | 145 MB/s |

`reshard bench --times` gave each rank's times, and `bench/scripts/where_time_goes.py` read each machine's counters 20 times a second. A tenth of a second counts as *computing* if the cores were 70% busy or stolen, else as *sending* if the link
carried 70% of its probed rate, else as *on disk* if that was 70% busy. The rest is *waiting*, which includes partial use of all three.

## The table

Times are seconds from the first `publish`. A host has ended a phase when its last rank has. The shares are of the hosts that had ended by the 90%, each over its own phase.

| Version | Phase | Half | 90% | Last | One rank: typical, slowest 1% | Computing | Sending | On disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **2%**, median of 7: **4.14 s**, limit 1.0 | `publish` returns | 1.28 | 1.85 | 2.68 | 1.07, 2.52 | 98% | 0 | 0 | 2% | Slower machines, whose stores also used 1.4 to 3.2 CPU-s, against 1.2 for the others |
| | The commit | 2.98 | 2.98 | 2.98 | 1.90, 2.47 | 3% | 13% | 10% | 78% | All wait for the slowest trainer. |
| | Staged | 3.08 | 3.12 | 3.25 | 3.05, 3.17 | 23% | 5% | 0 | 66% | All wait for the commit. |
| | Applied | 3.68 | 3.97 | 4.14 | 0.60, 1.20 | 100% | 0 | 0 | 0 | Slower memory: 9 to 14 GB/s |
| **10%**, mean of 2: **7.8 s**, limit 2.7 | `publish` returns | 2.49 | 3.17 | 4.01 | 1.97, 3.71 | 100% | 0 | 0 | 0 | Slower or busier machines |
| | The commit | 5.73 | 5.74 | 5.75 | 3.74, 4.83 | 25% | 16% | 8% | 50% | All wait for a few stores. |
| | Staged | 6.24 | 6.32 | 6.46 | 6.21, 6.41 | 43% | 6% | 0 | 51% | No tail |
| | Applied | 7.03 | 7.43 | 7.82 | 0.78, 1.46 | 99% | 0 | 0 | 1% | Slower memory |
| **30%**, the worse of 2: **26.2 s**, limit 5.7 | `publish` returns | 2.32 | 3.33 | 3.50 | 1.78, 3.39 | 100% | 0 | 0 | 0 | A slower machine |
| | The commit | 21.1 | 21.1 | 21.7 | 19.3, 20.3 | 26% | 10% | 0 | 64% | Two stores, with a third of their cores stolen and their disks 70% busy. The median store received twice its deltas. |
| | Staged | 24.1 | 24.2 | 24.6 | 24.1, 24.5 | 19% | 5% | 0 | 77% | All wait for the commit, and 3 s more. |
| | Applied | 25.2 | 25.6 | 26.2 | 1.00, 2.01 | 100% | 0 | 0 | 0 | Slower memory |
| **First: 77.3 s**, limit 45 | `publish` returns | 0.50 | 0.69 | 0.79 | 0.41, 0.76 | 100% | 0 | 0 | 0 | No tail |
| | The commit | 54.4 | 54.4 | 54.4 | 54.0, 54.2 | 59% | 26% | 0 | 15% | Stores also send 294 GB to readers meanwhile: two models, where the plan has one. |
| | Staged | 55.5 | 65.0 | 66.6 | 55.4, 66.6 | 47% | 30% | 1% | 22% | The last had over a third of its cores stolen. |
| | Applied | 62.3 | 72.4 | 77.3 | 6.9, 12.4 | 85% | 0 | 14% | 0 | Reading the spill file back, on stolen cores |

Each figure of 2% is its own median, so a row's shares needn't add up. The other version of 30% took 14.9 s, and the 2% that followed it 7.2 s. The sync in which the leader, also a store, began to limp took 8.8 s. It was replaced in that sync, and the next took 3.8 s.

**The limits** are for the median machine. A reader host has 8.75 GB of arrays, and receives 133, 471 and 1,055 MB of changes, or the 8.75 GB. Its link needs 0.68, 2.4, 5.4 and 45 s for that, and all else but the pause can overlap the link.
A sparse pause must read the arrays once, which takes 0.27 s at twice the rate of a copy. A trainer host compares 4.4 GB with its snapshot in the same 0.27 s.

## What it says

1. **A sync of 2% is four times its limit, and bound by cores and memory.** The slowest trainer's compare and the slowest reader's pause are 3.9 of the 4.1 s. Links and disks are nearly idle. Both passes must get cheaper.
2. **The commit has no tail of its own, since it is the trainers' tail.** The typical trainer host waits 1.7 s for the slowest. A quarter of a trainer host's busy time in the compare is its store's, which is receiving, serving keepers and reading earlier versions back.
3. **Saving can't keep up when versions follow each other at once.** Version 3 was saved after 173 s. Two slow stores' disks were busy for all of that time.
4. **At 30%, two slow stores hold up all 96 machines,** which wait for two thirds of the time. The surplus bytes suggest that writers had other stores copy whole chains from those two, which loads them further ([more](slow-stores.md)).
5. **A first version spends 23 s after its commit,** on a tail of staging and on the pause, which reads everything back from a spill file.

## Release 0.6 on the same machines

It ran next, once, for the first eight versions. Its syncs of 2% took 3.82 to 4.74 s with a median of 4.17, against 3.83 to 5.62 s and 4.14. Its first version took 89.7 s against 77.3, though its stagers used 3,020 CPU-s against 3,720.
One run each can't tell those apart. Both are slower than the 2.7 s of [an earlier run](the-real-job.md), so that difference lies in the machines.

## The rebuilt reader and transfer layer, on one machine

Release 0.6 and f530bdfb ran in turn, three times each, on 32 cores with the stores in memory and every byte checked. The figures are the ranges of the runs' median syncs.

| Workload | 0.6, s | Rebuilt, s |
|---|---|---|
| `real-slice` | 0.40 to 0.55 | 0.41 to 0.45 |
| `small-version` | 0.0057 to 0.0071 | 0.0061 to 0.0067 |
| `bulk --tls` | 1.18 to 1.26 | 1.25 to 1.52 |
| `columns` | 1.85 to 2.08 | 2.13 to 2.62 |

The machine's host took twice as much time from the rebuilt runs, so `bulk` ran again on a quieter one: 1.20 to 1.95 s against 1.18 to 1.24 s, with equal processor time. `columns` didn't run again, so a loss there isn't ruled out.

## With the fused loops and shared connections

### On one machine

Release 0.6 and 725e7a08 ran in turn, three times each, on 32 AMD EPYC cores with every byte checked (`bench/scripts/phases.py`). Each figure is one run's median, in ms.
The machine's host took 75 s and 429 s of processor time from the first and the third run of the new code, and under 6 s from each other run. So only the middle figure is a fair one.

| Workload | Phase | 0.6 | New |
|---|---|---|---|
| `real-ranks` at 2%, with TLS, in memory | Sync | 208, 198, 197 | 238, **188**, 280 |
| | Block | 81, 76, 76 | 92, **69**, 119 |
| | Pause | 56, 52, 53 | 30, **31**, 37 |
| `bulk` with TLS, in memory | Sync | 1,716, 1,132, 1,102 | 1,198, **775**, 1,760 |
| | Pause | 576, 627, 608 | 225, **195**, 329 |
| `columns`, versions 2 to 4 | Sync | 2,295, 2,377, 2,297 | 2,325, **2,450**, 2,811 |
| `small-version` | Sync | 8.6, 8.6, 7.7 | 7.8, **8.4**, 8.6 |
| The same on three stores, with no stagers | Sync | 7.4, 6.8, 6.4 | 6.7, **6.7**, 7.7 |

The pause has reached its goal of 0.6. The block, at 0.9, and the sparse sync, at 0.95, have not, and `bulk` is at 0.7 where 0.45 is wanted. `columns` has gained nothing in its first versions, and its stagers take 13% more processor time.

### The question for 96 machines

The slowest trainer's compare and the slowest reader's pause were 3.9 s of a sync of 4.1 s, on full cores that the stores shared. Both loops are now fused, saving is put off, and all calls share connections.
How much of that reaches the slowest of 96 hosts, and do the shared connections cost the first version anything on real links? One machine can't hold the arrays, and has no tail.

Wheels of 694d1db4 and of 0.6 ran once each, in that order, on the same 96 VMs of 4 cores. The median link carried 133 MB/s, so its limits are 1.0 s at 2% and 66 s for the first version, without the pause. The readers checked 5.6 and 3.9 TB, with no wrong byte.

| | 0.6 | New |
|---|---|---|
| 2%, six syncs: median and range, s | 3.7 (3.45 to 4.07) | 3.3 (3.16 to 3.67) |
| The slowest block, s | 1.3 to 2.1 | 1.3 to 1.8 |
| The slowest pause, s | 1.2 to 1.5 | 0.6 to 0.8 |
| From the commit to the last reader, s | 1.4 to 2.1 | 1.5 to 1.6 |
| Median CPU-s of writers, stores, stagers and readers | 58, 82, 130, 155 | 49, 70, 117, 130 |
| 10%, two syncs, and 30%, one, s | Not run | 6.8, 6.4 and 11.5 |
| First version, s | 87.8 | 79.2 |
| Its block, s, and its stagers' CPU-s | 0.54, 1,983 | **3.1, 3,696** |

- **A sync of 2% is a tenth shorter, and still over three times its limit.** The pause has halved, but staging now ends later after the commit, which takes back much of that ([why](early-announcements.md)). The slowest block has hardly moved.
- **The first version costs stagers nearly twice the processor time, and blocks the trainer for longer.** Stores still send 2.8 models. All three were [traced later](first-version.md).
- An earlier pair of runs was lost: the first machine's report was too large for one fetch from all, and I gave the machines back before I saw that.

## With coded bytes and early announcements

### On one machine

Release 0.6 and f2e8f2f7 ran in turn, three times each, on 32 AMD EPYC cores with every byte checked (`bench/scripts/phases.py`). The row of `real-ranks` is of 4c77d16d. A range is over the three runs' medians.

| Workload | 0.6 | New | Goal |
|---|---|---|---|
| `real-slice`, first version at 2,000 Mbit/s, over the bound of 4.34 s | 2.17 to 2.27 | 1.24 to 1.25 | 1.0 |
| `halvard-delta`, first version at 375 Mbit/s, over the bound of 5.59 s | 1.26 to 1.29 | **0.88 to 0.90** | 1.0 |
| `columns`, versions 2 to 4, s | 2.16 to 2.30 | 1.56 to 1.63 | 1.8 times as fast as gloo, which didn't run |
| `bulk` with TLS, in memory, s | 1.02 to 1.05 | 0.71 to 0.73 | 0.45 of 0.6's |
| `bulk` on disk, with weights that shrink, s | 1.83 to 5.14 | 1.21 to 1.36 | |
| `real-ranks` at 2%: sync, block and pause, ms | 208 to 220, 77 to 82, 54 to 58 | 185 to 203, 74 to 80, 31 to 41 | 0.8, 0.6 and 0.6 of 0.6's |

The readers' processor time has fallen to a third for whole versions. The stagers' has risen by a fifth, in `columns` from 20 to 24 CPU-s and in `bulk` from 4.9 to 6.1, so they are now the largest cost there.

### The question for 96 machines

A busy loop in the shared connections is gone, whole bytes are coded, and deltas no longer wait behind the compare. One machine with idle cores shows little of the last. What do the three give the real job's first version, and its syncs at 2% and 10%?

Wheels of 7db9e32e and of 0.6 ran once each, in that order, on the same 96 VMs of 4 cores, with no pause between versions. The median link carried 154 MB/s and the worst 33 MB/s. The readers checked 4.5 TB in each run, with no wrong byte.

| | 0.6 | New | Must |
|---|---|---|---|
| 2%, five syncs: median and range, s | 4.8 (4.27 to 4.94) | 3.6 (3.19 to 4.75) | 1.9 |
| The slowest block, s | 1.7 to 2.8 | 1.4 to 3.0 | |
| The slowest pause, s | 1.2 to 1.5 | 0.9 to 1.4 | |
| From the commit to the last reader, s | 1.3 to 2.5 | 1.5 to 2.1 | |
| 10%, two syncs, s | 8.7, 8.4 | 5.6, 8.1 | 4.5 |
| First version: the last host and the median one, s | 135, 62 | 84, 59 | 42 |
| Its commit and its slowest pause, s | 54, 22 | 50, 13 | |
| Its GB received, from stores, and written to disks | 570, 300, 306 | 376, 244, 197 | |
| Its CPU-s of stores and of stagers | 1,447, 2,266 | 1,510, 2,582 | |

- **All three goals are missed.** A sync of 2% takes three quarters of 0.6's time, but one run of each can't tell a quarter from a change in the machines' neighbours: 0.6 took 3.7 s in the pair before.
- **One host was last in all eight new syncs,** about a second after the median host. It was also last in one of 0.6's first four.
- **A third fewer bytes moved the median host's first version by only 3 s.** So links aren't the bound on these machines. Stores and stagers each use over 1,500 CPU-s, the tunnels run on the same cores, and the pause reads a spill file back.
- The stagers' doubled cost was the busy loop. They still take 14% more than 0.6's.
- Keepers fill beside the first sparse syncs, and took up to 11 GB from the stores in each. That and saving share the cores with the sync.

## The release's runs

### The question for 96 machines

No run at full size has had over 27 versions, so no chain has been compacted there, and the first sparse syncs always shared their cores with the keepers' first fill. What do 72 versions take, with this release's faults, a replaced replica and a relaunch?
The eighth of the job below can't tell: its tail is the slowest of 12 machines, and its leader has an eighth of the work.

### An eighth of the job, in turn with 0.6

`halvard-real-eighth` ran three times with each release, in turn, on the same 12 VMs. The new build had the fixes to the couriers and the first to repair. A figure is one run's, and no byte was wrong.

| | 0.6 | New |
|---|---|---|
| 2%, the median of six, s | 2.69, 2.74, 2.70 | 2.29, 2.50, 2.49 |
| The worst of those, s | 3.04, 3.11, 3.07 | 3.10, 2.96, **3.45** |
| The slowest block, s | 1.55, 1.32, 1.19 | 1.13, 1.13, 0.98 |
| The slowest pause, s | 0.71, 0.72, 0.83 | 0.48, 0.52, 0.57 |
| 10%, six syncs, s | 4.8 to 6.2 | 4.3 to 6.5 |
| 30%, s | 9.6, 7.9, 8.8 | 8.8, 8.9, 9.7 |
| The first version: the median host, s | 46, 38, 42 | 35, 36, 32 |
| Its last host, s | 50, 69, 68 | 61, 59, 64 |

The median at 2% has gained a tenth. The worst syncs, and the denser steps, have gained nothing that shows. The same host was last in every first version, and the worst link carried 41 to 73 MB/s.

### The whole job

c8339464 ran the 72 versions once. The readers checked 40 TB, with no wrong byte and no failed read. [The manual](../docs/reference/performance.md#the-real-job) has the times.
The median of each ten versions of 2% stayed between 2.7 and 3.2 s, and the disks held at most 479 GB, against 197 GB after the first version.

Then ten versions ran once with each release, on the same machines:

| | 0.6 | New | Must |
|---|---|---|---|
| 2%, five syncs: median and range, s | 4.45 (4.00 to 5.03) | 3.03 (2.87 to 3.70) | 1.9 |
| 10%, s | 8.6, 7.7 | 7.0, 7.3 | 4.5 |
| 30%, s | 13.7, 14.4 | 12.1, 10.4 | |
| The first version: the last host and the median one, s | 114, 65 | 65, 44 | 42 |
| Stagers' CPU-s for each GB received at 10% | 11.4 | 9.7; 11.8 in the long run, whose keepers were full | 4.5 |

**All the goals are missed.** One reader host was last in every sync of 0.6, with a pause of 1.4 to 2.4 s, so a part of the gain is how much less that one slow machine now matters.

- **The slowest trainer is the bottleneck now, with 2.0 s of 2.9.** The median trainer host is blocked for 1.2 s, on processors without AVX-512.
- **That trainer is the leader's host.** It was last in all five syncs that were traced, by 0.2 to 0.45 s. It also runs the benchmark's coordinator, and I didn't tell the two apart.
  The catalog's threads go first there and the compare last, [by design](early-announcements.md#what-was-built). Voters on hosts that don't train are the next thing to try.
- **I had expected the syncs to speed up once the keepers were full.** They were full after 15 versions, and nothing changed. Saving had taken their place: the stores use 45 CPU-s in some syncs, and 130 to 210 in others.
- A relaunch that publishes at once took 8.6 s, where an earlier run of another release had 3.7. It came after 45 versions and not 15, so its chains were longer. That wasn't traced.
