# The real 140 GB

## The problem

The aim is a median sync of 2 s and a worst of 4 s for `halvard-real`, on 96 VMs of 4 cores and 16 GiB. 32 of them each have a store
and eight writers, and 64 have eight readers. **It is missed: the median is 2.7 s, and the second version takes 6 to 7 s.**
[The measurements](measurements-of-0.3.md#the-real-job) have the runs. This file has the rooflines, the profiles and what each change gained.

## Rooflines

The probe's rates differ widely, so each hop has two.

| Hop | Bytes on one host | Rate: median, least | Roofline, s: median, least |
|---|---|---|---|
| The writers compare | 4.4 GB of arrays and as much snapshot | Copy 23.9, 8.9 GB/s | 0.18, 0.49 |
| Deltas go to the second store | 55 MB | Link 201, 28 MB/s | 0.27, 2.0 |
| A store syncs them | 110 MB | Disk 200, 148 MB/s | 0.55, 0.74 |
| Patches go to a reader host | 110 MB | Link 201, 28 MB/s | 0.55, 3.9 |
| The readers sum and patch | 8.75 GB read, half of it written back | Twice the copy's rate | 0.27, 0.74 |

The first four overlap, and a store's link carries both the second and the fourth. So median machines could do 0.8 + 0.3 = 1.1 s. But a sync ends with
its slowest host, and the slowest link alone would take 3.9 s. That link belongs to a VM that loses processor time to its neighbours, and it is not always so slow.

The bound that binds first is none of these. It is the trainer hosts' four cores: 1.4 CPU-s for the writers, 2.1 for the store and 0.6
for the kernel's network, so 1.0 s with nothing else in the way.

## One sync, from samples of each host five times a second

| Seconds | Trainer hosts | Reader hosts |
|---|---|---|
| 0 to 1.1 | Fully busy: comparing, syncing, cutting. The commit comes at 1.1. | Pulling ahead, a third busy |
| 1.1 to 1.5 | Still cutting and sending | Pulling and verifying |
| 1.5 to 2.0 | Compaction begins | The median host applies, in 0.45 s |
| 2.0 to 2.7 | | The slowest few apply, in 0.9 s |

## What each change gained

Runs on the same 96 VMs, in this order. The VMs' neighbours changed meanwhile, so the medians alone prove little.

| Code | Versions | Median sync, s | Slowest pause, s | Stores', readers' CPU-s |
|---|---|---|---|---|
| As first built | 16 | 3.86 | 1.06 | 91, 172 |
| With a [better relay](patch-transport.md#requests), patches verified as they arrive, and one pass to apply | 70 | 3.72 | 1.01 | 96, 166 |
| Also with [faster cuts](cutting-deltas.md), [verifying and patching](linear-sums.md) | 70, three times | 2.71, 2.65, 2.77 | 0.92, 0.94, 1.00 | 67, 141 |
| Back to the first, with only the better relay | 14 | 3.55 | 1.41 | 83, 175 |

- **The relay.** I expected 0.5 s. The sync gained at most 0.3 s, and at first nothing, because one VM lost 40% of its processor time.
  It and its partner in a cohort of two received until 3.2 s, when all others had finished by 2.2 s. I had profiled the typical host and not the slowest.
- **Verifying as patches arrive.** A reader used to get its patches once the host had all, and then verified for 0.65 CPU-s a host. Now the node
  passes them on after the commit, 128 extents at a time.
- **One pass.** `apply` summed all the arrays and then patched them, so half of their cache lines came from memory twice. Now it
  patches each piece right after its sum, and undoes all if one piece is lacking. By bytes that saves a quarter. The readers' processor time fell by
  only 3%. A replica's vote must come between the two steps, so it keeps two passes.
- **The kernels** took 29 CPU-s from the stores and 25 from the readers. The slow VM also recovered at about that time. The last row, run after
  that, shows that the two changes to the reader and the kernels gain 0.8 s together. Those two were never run apart.

## The misses

- **The second version takes 6 to 7 s, and the third about 5.** The stores' hosts are 76% busy for 4 s and send a fifth of their usual rate. They remember no
  stencils yet, so each of 17 hosts' requests decodes the delta again. I suspect that the third pays for requests that moved to the other holder after a
  second of silence, which remembers nothing either. I tried nothing against either.
- **The slowest pause is 0.9 s**, against 0.6. The roofline on the slowest machine's memory is 0.74 s.
- **The nodes use 0.88 CPU-s for each GB**, against 0.4. That target is for three nodes and one replica, where it is 0.46 to 0.50.
- **The first version takes 60 to 85 s.** A reader host receives 8.75 GB, which is 44 s at the probe's median rate, and
  the slowest then reads its spill file for 10 s. A store sends 17 GB, so links must send faster than the probe, which counts what a machine receives.
- **A store's death costs 6 to 9 s**, against 8. Killed 39 ms into a publish, it made that sync take 5.9 s. The commit takes 4.5 to 7 s while survivors hand 8.75 GB of chains to new holders. I didn't profile it.
  The benchmark's kills at a share of 0.1 and later all struck at the commit, so its measure of a sparse publish's progress is wrong. Those versions
  lost no time, and the next ones took 9.1 and 9.4 s.

One run of the first code had the other cases. A store that returned cost nothing, though it too came only at the commit. A relaunched
trainer took 33 s, and readers still got patches. A late host took 40 s for 6.3 GB, which is 1.3 times what the median link needs, and the others were 18% slower.

## The next three bottlenecks

1. **Cutting shares four cores with the writers**, while 256 cores of reader hosts wait. Cut at an owner among the readers' hosts, or at least learn the stencils while the first version is pulled.
2. **The slowest host.** It relays as much as a fast one, which starves its own pull and holds up its cohort. Shares should follow speed, and a host whose stores are idle should take over from a lagging relay.
3. **The pause reads every byte** to prove that the arrays are unchanged. Only the kernel's record of dirty pages, or a caller's promise, could avoid that.
