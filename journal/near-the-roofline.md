# A sync on fast hosts

## The problem

Once the reading back had left the commit, a sparse sync on fast links was bound by processors, and by cores that stood idle. `real-ranks` has four writers of 540 MB and two readers of 1.1 GB, and three quarters of
its sync were one thread's comparing in each writer. In `real-slice` at 2,000 Mbit/s the readers' links were idle for the first half of the sync.

Seconds are from idle VMs with 32 AMD EPYC cores, with TLS and `--trust-disk`. Such VMs differ by up to a factor of two, and one drifts by a tenth within minutes, so compare only within a table. Shares of a profile are from a busy
Zen 5 machine, and a build without link-time optimisation.

## What each change gained

One build switched the changes on in turn. Each figure is the median of seven versions at 2% changed, in ms.

| Added | `real-ranks` | `real-slice`, 2,000 Mbit/s |
|---|---|---|
| Nothing, at the start and at the end of the series | 461, 511 | 484, 548 |
| A writer has its share of its host's cores | 323 | One thread, as before |
| Deltas are announced when a batch is full | 306 | 456 |
| Over 8 cutters | 280 | 469 |
| A reader has up to 8 threads | 268 | Four, as before |
| A thread verifies each 256 KiB of patches, not each MiB | 269 in the slow minutes at the end, and 230 with 16 threads | Not run |

**Writers' threads.** The leader tells a rank how many hosts have extents, which it counts from the turns that it has logged anyway. A rank takes the same share of its host's cores as it has of a host's bytes. Giving every rank all cores
would be simpler, but then a host's first deltas come late, since all its extents advance together. For that reason too, a thread does at least two extents. Four threads a rank were as quick as eight (273 against 280),
because memory binds on one machine.

**Announcements.** A delta waited 80 ms for its announcement, and up to a tick of 50 ms more. Now a batch goes once it stands for a 32nd of the model and for 32 MiB. Batches are 0.5 ms apart for each waiting host, so from 160 hosts on nothing changes for the leader.

**Cutters.** The run had up to 32. The limit is 16, since a cutter may take 18 MB, and the target's hosts give us 16 cores.

**Readers' threads** last for one call, and each new one faulted its scratch memory in. They now leave that to the next. Sixteen threads doubled the readers' processor time, which an engine's host would miss, so the limit is eight.

**Large steps** were decoded one after another, though the unary numbers already say where each one's bits begin. Sixteen at a time take a quarter to a third less of decoding, where elements are redrawn. Training's steps are mostly small, and gain less.

**Keys in large boxes.** A box of over 32,768 lanes has no table of keys, so verifying took four products for each change. One table for any 64 KiB of an extent serves all shapes: 0.030 CPU-s for each GB fell to 0.022, in one profile each.

Three changes are for whole versions.

- **A client's heap.** rustls allocates each record, and glibc gave a batch's memory back to the kernel after every send. Freeing one block of 2 MiB raises glibc's limit. The writer's time in the kernel, apart from copying and zeroing, fell from 0.33 CPU-s for each GB to 0.22, in one profile each.
- **Turns for sending** end at a tick of the timer, so eight of them allow at most 8,000 parcels a second. Their number now grows to 64 while all are taken and end within 4 ms, and shrinks when they last over 8 ms. That is worked out, and wasn't timed by itself.
- **A spill file** is read on the view's threads, 256 KiB at a time, and its first pass keeps nothing.

## All together

`b4154a6` and `332c949` ran in turn on one VM, with no wrong byte. The second has other work too, such as the check of each delta. Each figure is one run's median from the third version on.

| Sync at 2%, ms | Before | After | Aim |
|---|---|---|---|
| `real-ranks` | 403, 403, 446 | 211, 221, 232 | Half: nearly met |
| `real-slice` at 2,000 Mbit/s | 465, 474, 492 | 421, 432, 438 | 300: missed |
| Three replicas of 8 column readers, 1.1 GB | 190 | 174 | |
| Not tuned to: `real-ranks` at 10% | 579 | 397 | |
| Not tuned to: `bulk`, `experts`, `narrow-columns`, `tp2-and-tp4` | 245, 143, 89, 131 | 238, 132, 92, 133 | |
| `columns`, whole and without TLS, one version | 1,702 | 1,599 | |

| CPU-s for each GB, with the three replicas | Writer | Stores | Stager | Reader |
|---|---|---|---|---|
| Before | 0.65 | 0.24 | 0.15 | 0.70 |
| After | 0.64 | **0.55** | 0.15 | 0.64 |
| Aim | 0.3 | 0.05 | 0.15 | 0.2 |

So the gains come from using idle cores, and not from less work. **The stores' time has doubled,** and the commit comes 20 to 35 ms later in `real-slice`. The check of each delta is the likely cause, but it explains only 0.04 on
Zen 5, where the same shape costs 0.33, 0.26, 0.12 and 0.21. That gap wasn't traced. More threads also wait longer for memory: the writers of `real-ranks` take half as much processor time again.

`real-slice` uses 12 CPU-s, which is 0.38 s of all 32 cores, so only less work can shorten it on such a machine.

Whole versions of 1.1 GB with TLS ran on another VM, three times each way. Its processors often waited for their host.

| | Before | After | Aim |
|---|---|---|---|
| CPU-s for each GB of writer, stores, stager and reader, kept in memory | 1.50, 2.59, 0.92, 0.32 | 1.36, 2.36, 0.88, 0.33 | 0.65, 1.3, 0.85, 0.2: missed |
| One host's intake, from its read's time less the pause | About 5.5 GB/s | The same | 20: missed, and not traced |
| The pause of eight readers for a spilled first version, ms | 1,078, 1,058, 982 | 497, 481, 502 | One read of the file: missed |
| Sync of three replicas on links of 100 Gbit/s, ms | 1,119, 1,179, 1,287 | 1,195, 1,065, 1,322 | |

The last row shows no gain from the growing number of turns. The spilled readers use a third more processor time, so a host with no idle cores may gain nothing, or lose.

## What failed

| Tried | Result |
|---|---|
| Verifying with one product for each change, in 2,048 running totals, where a box is too large for a table of keys | 0.027 CPU-s for each GB before and after. Adding to memory costs what the three products did. |
| Waking readers after the commit for every 4 parcels, and not only each 4 MiB | 449 ms against 456 and 469 on `real-slice`, and 168 against 166 on a smaller slice |
| One thread for each reader of `real-slice` | 437 against 456 and 469, with the same pause. Memory binds it: 8.7 GB are read and half is written in 0.15 s. |
| An owner takes 4 deltas at a time from the stores, or 2, and not 12 | 434 ms, and 583 in the slow minutes. That is within the drift, and a small window would cost a distant site dearly. |
| A store checksums an arriving extent 256 KiB at a time | No gain in the profile |

## The first step at a higher share

[An earlier run](sparse-deadline.md#the-misses) suspected the stores' first use of larger buffers. A profile of 0.84 GB agrees on the processor time. After 2%, three steps of 30% cost the stores 1.47, 1.74 and 1.20 CPU-s for each GB. All of the difference is in the kernel,
and in the second step 0.48 is its clearing of new pages. A store caches two publishes' deltas in buffers whose sizes are powers of two, so two steps take new memory. That doesn't explain the five seconds that the real job lost, which one machine didn't reproduce. Nothing was changed.

## What is left

- **Readers decode each change twice,** to verify and to patch. Each pass costs 0.011 CPU-s for each GB at 2%, of a reader's 0.18. Keeping the decoded changes would take 12% of the view in memory, so it wasn't built.
- **Stores** spend 0.04 CPU-s for each GB on [checking deltas](sum-in-the-seal.md), and writers 0.026 on the sum for that. The rest of a store's profile is flat.
- **Each reader still reads a spill file twice,** with its neighbours' bytes. The first pass is what finds damage before any array is written. Reading each byte once needs a file in the order of the views, with checksums for each.
- **A delta is announced only once it has two copies.** Reporting each rank's first and last after one copy would take a hop from both ends of the sync. It wasn't tried.
