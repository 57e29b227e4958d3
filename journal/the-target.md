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

## The bytes, on paper

**Nothing below has run.** The target has a trillion parameters, trained in bf16 and served in FP8, so a version has 1 TB. Its 128 trainer hosts and 1,024 reader hosts each give us 16 cores and 100 Gbit/s.
A replica of 16 readers is two hosts with 500 GB each, and one of 64 is eight with 125 GB.

| Input | Value | From |
|---|---|---|
| A step of 10% in bf16 | 4.5% of 2 TB | Measured in [the real job](the-real-job.md) |
| The same step in FP8 | 11% of that: 10 GB | [Measured on a model of 135 million](quantising.md), at smaller steps |
| Writers and readers, for a delta of about 1% | 0.36 and 0.23 CPU-s for each GB of their arrays | The real job |
| A stager | 8.5 CPU-s for each GB that it receives | The real job, where fewer hosts share the cutting |
| A host's intake of whole bytes | 5.5 GB/s | [One machine](near-the-roofline.md) |
| A disk's reading | 2.3 GB/s | [Those VMs](quicker-fills.md) |
| A GPU's bus | 25 GB/s | Assumed |

These are the seconds for the densest step, of 10%. The stages partly overlap, so their sum errs on the slow side. But it assumes that 16 cores are four times as fast as four.

| Stage | Replicas of 64 | Replicas of 16 |
|---|---|---|
| A trainer host copies and compares 7.8 GB; quantising on a GPU is not timed | 0.2 | 0.2 |
| Messages and the commit: from [the leader at 2,048 hosts](many-hosts.md) to the usual sync above | 0.9 to 3 | 0.9 to 3 |
| A stager takes 1.25 or 5 GB; its link needs 0.1 or 0.4 | 0.7 | 2.7 |
| The readers sum and patch their copies in host memory | 1.8 | 7.2 |
| Each copies its view to its GPU | 0.6 | 2.5 |
| **At the trainer's site** | **4 to 6** | **13 to 16** |
| The leader is paused, as in the real job | 2.3 more | 2.3 more |
| Or the trainer is relaunched, and reads 7.8 GB from its own disk | 3.4 more | 3.4 more |
| Another site: 1.1 crossings of 10 Gbit/s, and four round trips | 9.4 more | 9.4 more |

| Deadline | Replicas of 64 | Replicas of 16 |
|---|---|---|
| 10 s at the trainer's site, with one fault | Just met: 9.7 s | Missed: 19 s |
| 30 s at the other sites | Met: 19 s | Just met: 28 s |
| A joiner serves in 60 s | Met: 23 s | Missed: 91 s |
| A trainer is blocked under 0.45 s | Met if quantising takes under 0.25 s | The same |
| An engine pauses under 0.1 s | Missed: 0.6 s at least | Missed: 2.5 s at least |

So **at default settings the target is missed,** mostly since a sync still passes over a reader's whole view. [Patching on the device](../docs/guides/pytorch.md#working-on-the-gpu) would remove the two readers' rows, and leave 9.3 s for replicas of 16 with a fault.
It is built, but has never run on a GPU, and is off by default. Joiners need a quicker intake.
