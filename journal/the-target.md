# The target: a trillion parameters, for 1,024 hosts at three sites

## The question for many machines

`target-counts` has the target's 1,024 writers, 120,000 tensors and 8,192 readers on 1,024 hosts, with tiny tensors. Is every byte right at those counts, and does a sync take under 2 s?
One machine can't run it. A quarter of its readers took 20,206 of that kernel's 32,768 thread ids, 50 GiB, and 120 processor seconds for each version.
So the whole needs about 200 GiB and 400 processor seconds. Forty machines of eight cores are about the fewest whose cores alone don't take the 2 s.

## The counts, as run

Three runs had a6b764c6 on 40 VMs with 8 AMD EPYC cores, so 29 hosts and their ranks shared each VM and its one tunnel. No byte was wrong, and no read failed.

| Sync, s | The first version | The sparse ones | Packets sent again | Sockets for each host, at the peak |
|---|---|---|---|---|
| Defaults | 10.6 | 4.17, **10.42**, 2.74, 2.84, **15.12**, 2.66, 2.62, 2.84 | 4 to 6% | Not counted |
| `--keep-memory 0` | 9.4 | 2.87, 3.24, 3.34, 2.64, 2.97, 2.34 | 1.5% | 480 |
| Defaults again | 10.0 | 2.72, 3.49, 2.98, 2.15, 3.49, 3.27 | 1.9% | 880 |

**The aim of 2 s is missed.** A version takes about 430 processor seconds, which is 1.35 s of all 320 cores, without the tunnels. The stagers use 235 of them and the readers 145.
That is 0.4 s of one core for each host, so hosts of their own would hardly notice it. The leader uses 3 to 4, and the commit comes after 0.2 to 1.5 s.

In the two slow syncs, the median host still had the version after 1.5 and 1.8 s. During the second, five nodes of one VM couldn't reach the leader, and that VM sent 33,000 connection requests again in the run.
We suspected the keepers, which have every host talk to hundreds of others. They do nearly double the sockets, but the second run with them had no slow sync, so the control proves nothing.
Lost packets fit, and so does a storm of new connections that feeds on them. Neither is shown. A limit on the number of a host's peers is the next thing to try.

## The question for release 0.7

Those runs had 1,024 extents and 120,000 tensors. With shared connections and a bound on each host's peers, do the counts hold at 30,720 extents and 500,000 tensors, for 50 versions and one fault at a time?
A twelfth of the hosts on one machine took 110 MB for each reader and up to 360 MB for each stager, so the whole needs over 1 TB of memory and about 1,500 CPU-s for each version. Sixty-four machines of eight cores are the fewest that have both within 3 s.

## The counts in release 0.7

The runs had 64 VMs of 8 cores. From the second on, each voter's VM had five hosts, and the others 19. Extents of 1,472 bytes give each writer 30, as the target's 32 MiB do. No run had a wrong byte or a failed read.
The rows are single runs on four different sets of VMs, so only large differences mean anything.

| Build | Extents | Sparse syncs, s | The leader's GB and CPU-s in one |
|---|---|---|---|
| 3f404b18, with 18 hosts on the leader's VM | 30,720 | 47, 57 | 0.4 to 1.1; 32 to 87 |
| The same; two runs | 30,720 | 48, 62; 24 | 0.9 to 1.4; 42 to 61 |
| The same | 1,024 | Median 2.2, worst 7.5 of 40 | 0.01; 5 |
| [Couriers in turns, and shared manifests](bugs/slow-couriers-send-a-fleet-to-the-leader.md) | 30,720 | 24, and then over 50 | 0.3; 31 |
| And [repair's cheap plans](bugs/repair-plans-every-copy-after-each-one.md) | 30,720 | Median 6.9, worst 25 of 40 | About 0.2; 14 |
| And [upkeep by chain](upkeep-by-chain.md) (c8339464) | 30,720 | Median 7.5, worst 25 of 40 | About 0.2; 15 |

**The tensors cost little, and the extents nearly all.** With 1,024 extents, 500,000 tensors sync as fast as 120,000 did in 0.6, on more cores. With 30,720 the first runs broke down while most cores were idle.

My first guess was the leader's neighbours on its VM, and moving them changed nothing. The second was the leader's link, which was real, but mending it left the syncs as slow. A profile of the leader then showed its one task in repair, in a run that had no fault.
The couriers' fix was never run without the leader's being stuck, and repair's never without the couriers', so I can't say what the first gains in time. It took the leader's bytes down to a fourth. Both faults need thousands of extents and over a hundred stores, which no test on one machine had together.
Repair's rule changed twice more after the last run, and those changes have run only on one machine.

The stores' cheaper upkeep doesn't show in the median, since that run's syncs were longer from its start, on other VMs. But the syncs stopped growing: versions 28 to 33 took 6.1 to 7.9 s, against 6.3 to 9.6.

| The last run, against the goals | Measured | Goal |
|---|---|---|
| The median | 7.5 s, which is 1.8 times the 4.2 s that the cores need for its 2,070 CPU-s | 3 s, or 1.3 times |
| The worst | 3.3 times the median | 1.5 |
| With a fault | Up to 3.7 s over the median, and 11 s in the version after | 3 s |
| A reader host's connections, counted on one VM in three earlier runs | 300 to 1,550 | 150 |
| A stager's time for each extent that it wants, of about 19,000 | 0.06 ms | 0.02 |

**All five are missed**, and [the slow syncs are open](bugs/large-fleet-has-slow-syncs.md). The commit takes 4.9 s of the median, while each VM makes and syncs about 1,000 files on cores that its stagers fill.
A sixth of a stager's time is the allocator's. One parcel for a range of extents, and one file for several deltas, are the two changes that would matter. Each needs a new format.

## The bytes, on paper

**Nothing below has run.** The target has a trillion parameters, served in FP8, so a version has 1 TB, and a step up to 20 GB of changes. Its 128 trainer hosts and 1,024 reader hosts each give us 16 cores and 100 Gbit/s.
A host has eight ranks. So it has an eighth of a replica of 64, half of one of 16, or two of 4. No GPU of today holds a quarter of 1 TB, so the last needs four bits or a smaller model.

| Input | Value | From |
|---|---|---|
| Writers | 0.54 CPU-s for each GB of their arrays | [The real job](where-the-time-goes.md#the-releases-runs) at 2% |
| A stager | 12 CPU-s for each GB that it receives | The real job at 10% |
| Readers' staging | 8 CPU-s for each GB of their changes | [Its profile](early-announcements.md#where-the-processor-time-goes) |
| Their pause on CPUs | 0.17 CPU-s for each GB of their arrays | The same |
| Messages and the commit | 2.2 to 7.5 s | The two rows of counts above, whose hosts had under half a core each |
| A host's intake of whole bytes | 6.9 GB/s | [A probe on one machine](first-version.md#the-rules) |
| A GPU reads its weights at | 4 TB/s | An H200's memory; reshard's path there has never run |

These are seconds for the densest step. The stages partly overlap, so their sum errs on the slow side. But it assumes that 16 cores are four times as fast as four, and that FP8 costs what bf16 does for each byte.

| Stage | Replicas of 64 | Of 16 | Of 4 |
|---|---|---|---|
| A host's weights, and its changes, GB | 125; 2.5 | 500; 10 | 2,000; 20 |
| A trainer host compares 7.8 GB; quantising on a GPU is not timed | 0.3 | 0.3 | 0.3 |
| Messages and the commit | 2.2 to 7.5 | 2.2 to 7.5 | 2.2 to 7.5 |
| The stager; its link needs a ninth of this | 1.9 | 7.5 | 15 |
| The readers stage | 1.3 | 5 | 20 |
| **Until the pause, at the trainer's site** | **6 to 11** | **15 to 20** | **38 to 43** |
| The pause on CPUs | 1.3 | 5.3 | 21 |
| One read of a rank's weights on a GPU | 0.004 | 0.016 | 0.06 |

| The target's row | Verdict |
|---|---|
| A sparse sync in 5 s, under any one fault | **Missed** for all three, even with no fault, which added up to 4.3 s in the real job. Replicas of 64 may meet it for steps of a few GB. Cores bind, and no link does. |
| Far sites in 22 s, of which the link needs 16 | About met by replicas of 64, since a change crosses 1.1 times and is cut as it comes. Doubtful for 16, and missed for 4. |
| Tokens stop for under 0.1 s | **Rests on a GPU that hasn't run.** It is missed on CPUs, and by the copy from host buffers that is the default on GPUs. |
| A trainer is blocked for under 0.45 s | Rests on a GPU too: it leaves 0.15 s for quantising and the copy to the host. |
| No room for a second copy | Met by live weights on CPUs, with 7 to 9% more memory at 4 GB. On a GPU it rests on the path that hasn't run. |
| Whole versions and joiners in less than the link needs | **Missed**: a host takes in 6.9 GB/s at best, and its link carries 12.5. On slow links it is met in one workload of two. |
| Joiners slow the others by under a third | Met in the real job: 2.8 s beside 16 empty hosts, against 2.9. That was one sync. |

For release 0.6 the same sum, with 10 GB of changes and a second copy in host memory, gave 4 to 6 s for replicas of 64 and 13 to 16 s for 16. It left out the cost of 30,720 extents, and had a stager at 8.5 CPU-s for each GB.
