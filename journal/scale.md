# Scale

## What was wanted, and what was run

| Wanted | Run |
|---|---|
| `halvard` on 96 separate machines | On one machine, in 96 network namespaces. No separate machines were to be had. |
| `disjoint-full`: 140 GB | Not run. It needs those machines. |
| `moe`: 4,096 readers on 640 hosts | It ran out of memory on 128 GiB, though the benchmark had estimated 91 GB. The estimate now counts each process's layout. A quarter of the readers ran. |
| Sync time flat from 8 to 512 reader hosts | Run, and it isn't flat. |

So nothing is known about real networks: their latency, their shallow buffers, their losses. The benchmark's links have
deep first-in-first-out queues and no delay.

## More reader hosts

256 writers, a 16 MB model and one cohort, at 25 Mbit/s (bound 5.24 s), on one busy 32-core VM. One run each.

| Reader hosts | Versions after the first | CPU-seconds a version | Catalog bytes a version |
|---|---|---|---|
| 8 | 5.46, 5.70, 5.49 s | 7 | 0.14 MB |
| 32 | 5.87, 5.75, 6.00 s | 20 | 0.43 MB |
| 128 | 8.35, 6.65, 6.78 s | 64 | 1.8 MB |
| 512 (before the last speed work) | 13.36, 17.98 s | 278 | 6.9 MB |

128 hosts took 10 s before the changes in [fan-out.md](fan-out.md). At 512 the machine alone needs 8.7 s for the
processor time, so that row says little about the design. But two causes are the design's own.

`moe` with 1,024 writers, 250,000 tensors and 1,024 readers (256 hosts), at 54 Mbit/s: the writers open in 2.7 s, and
later versions take 7.66 and 8.15 s against a bound of 5.03 s. The three voters, which also store, use 3.0 CPU-seconds a
version together.

## The next three bottlenecks

1. **The leader's link grows with hosts × extents.** Each host gets the manifest from it twice, once in announcements and
   once whole. That is 6.9 MB at 512 hosts, or 2.2 s of a 25 Mbit/s link, and the commit slows from 0.2 to 2.3 s. All of
   `moe` would need about 26 MB. Control bytes don't shrink with the scale model, so on a 200 Gbit/s link this is a
   millisecond. The cure is to send hashes, and let manifests spread through the cohort as parcels do.
2. **A large cohort has too few parcels for each owner.** With 256 parcels, each of 128 owners has two. It can't send until
   its extent is stored, and it can't catch up later, since its link is then full. In a trace of 128 hosts, owners had sent
   their first tenth after 0.6 to 1.7 s, and that spread lasted to the end. Groups of about 32 hosts that each take a
   copy from the group before would keep owners busy, and cut the connections too.
3. **Demands that overlap without being equal don't relay**, so the stores send each its own copy. `overlapping` takes 3.4 to
   3.8 times its bound ([untuned-workloads.md](untuned-workloads.md)). Parcels would have to be named by what they hold, not
   by a demand.

At real sizes the disks come before all three: see [deltas.md](deltas.md) and [uncapped-speed.md](uncapped-speed.md).
