# The last second of a sparse sync

## The problem

With [owners](owners.md) the real job met its deadline at 10% changed, but 2% still took 3.4 s, no better than before them, against an aim of 2. I had named three
bottlenecks from totals of processor time: the commit, summing after the last byte, and the owners' cores. Only the third was right.

This time every process logged each extent as it was compared, stored, announced, taken by its owner and received, and each host was sampled ten times a second
for its cores, link, disk and resent packets. The logging is not in the repository. *Twelve machines* means `halvard-real-eighth`, whose hosts have the real job's load.
Each set of VMs differs, so only figures of one set are compared.

## What each change gained

| Change | By itself | How it is known |
|---|---|---|
| The benchmark's ranks upload while they compare | The first delta is stored at 0.03 to 0.1 s, not 0.25 to 0.4 | Twelve machines |
| Readers verify before the commit | From the last patch to `stage`'s return: 0.05 s, where hosts that had all their patches at the commit took 0.35 | The same runs. Together these two took calm versions from 2.0 to 2.5 s down to 1.5 to 1.8. |
| Shorter TCP timers, and dialling again | 1.42 s down to 0.59 at 3% loss | Below |
| No prefetching for sparse sections | 12% of the writer's pass | Below |
| Pieces in memory's order | 5.5% of the readers' processor time, and no sure gain in sync time | 96 VMs, six versions each way |
| Owners by cores as well as links | 2.55 s down to 2.35 | 96 VMs, three versions each way |
| The slowest owner's tail from the stores | 2.55 s down to 2.32, and 2.35 to 2.20 on top of the last | The same. Stores send a fifth more. |

The last three come from one run that switched them between versions. Three versions are few: the differences are about the size of the scatter, and I trusted them
because the time from the commit to the end agreed (1.18 s down to 1.0, and to 0.88 with both). [Performance](../docs/reference/performance.md#the-real-job) has the final runs.

## The benchmark hid the overlap

No rank's first extent left before its `publish` had returned. The benchmark's ranks had a runtime with one thread, which `publish` occupies. Python's calls run beside
the runtime's threads, so users had the overlap all along, and [the note on one snapshot](one-snapshot.md#not-done) even says so. It was estimated there and never timed.

This is a gain of the benchmark and not of the product. So release 0.3.0 was given the same thread in every comparison since.

## Verifying ahead

A node passed patches on only after the commit, so each host then had 0.6 CPU-s of verifying before its pause could begin. On an owner that work also competed with cutting for
everyone else. Now a waiting reader gets patches as they come, each with the digest that it leads to, and keeps those whose digest the commit names. Nothing touches the arrays before the commit.

Readers are woken for each sixteenth of the parcels as well as for each 4 MiB. That is not for speed: with 4 MiB alone, neither chaos nor the simulation would ever have taken this path.
A message is verified on one thread for each MiB, since a new thread must first rebuild its tables of keys.

Two bolder options were dropped on paper.

- **Summing the arrays while `fetch` waits.** A patch of 2% touches half of the cache lines anyway, so the pause would lose a quarter to a third, and the host would read its memory twice.
  Slow hosts are short of exactly that. It also does nothing for `stage` and `apply`, which engines use.
- **Patching before the commit, and undoing it if none comes.** That would hide the whole pause, but the arrays would hold an uncommitted version for as long as a fault lasts.

## Lost packets

With the overlap, some commits came at 2.8 to 3.6 s. I suspected the disk, since compaction was running in those samples, and nearly changed its share. But the disks were idle or only
compacting, and the hosts were resending packets. The tunnels between these VMs lose about 3% under load, and far more for half a minute after a whole version.

A delta is seven packets there, and a message is one. A lost last packet costs TCP's timer, 200 ms and doubling. Many puts also took 1,050 ms, which is a lost first packet of a new connection. A stall makes
more puts overlap, so it opens new connections just when packets are lost. After 1.5 s the writer gives up on the store, and a third one copies 32 MiB for each delta of 0.4.

| Twelve machines, 30 tensors, 3% of packets dropped | Sync, median of 12, s | Range | Commit, median, s |
|---|---|---|---|
| Before, two runs | 1.44, 1.38 | 0.70 to 2.06 | 1.06, 0.70 |
| **Timers of 20 ms that don't double, and a second dial after 50 ms** | 0.59, 0.57 | 0.41 to 0.99 | 0.21, 0.19 |

The timers and the dial were not run apart under that loss. The timers alone, on the tunnels' own loss, gave one good run and one bad one. CUBIC in place of BBR lost twice as many packets. The timers need Linux 6.15.

The heavy loss after a whole version is not ours, as far as I can tell: with 90 s between versions the second, third and fourth took 1.96, 1.84 and 1.60 s, where
back to back they took 1.9 to 4.9 s. It may be the VMs' hosts writing 100 GB back. It is most of the gap between the worst version and the median.

## The writer's pass

Four threads, 512 MiB each, 2% changed, ms on five VMs (Zen 5):

| Prefetching | ms |
|---|---|
| The next section, during the search and the proof, as it was | 179 to 231 |
| Spread evenly through all passes, in blocks of 4, 8 and 16 KiB | 161 to 206; 201 to 224; 204 to 238 |
| **None** | 161 to 204 |
| A plain copy | 72 to 148 |

I had expected even spreading to hide the memory's time. The processor's own prefetcher does better, with small pages too, and with one thread. At 10% and 30% changed, prefetching only the old bytes was best by 1 to 15%, and that stays.
On a busy Xeon the change costs 2 to 9%. Of what is left, the two checksums are 28% and the copy from the arrays 21%. Both guard against wrong bytes.

## Owners' cores, and the slowest owner

On 96 VMs the 32 hosts that want blocks owned 127 extents each and were 90% busy. Those that want columns owned 5, were half idle, and all finished at the same moment, 1.78 s, when the slowest owner did.
The other owners were done at 1.45 s.

The plan now also levels cores, counting a cut as twice a transfer, which is about what the profile gave. Column hosts then own a quarter to a third, and receive about a sixth more. I expected that to cost where links bind. On `real-slice`
at 500 Mbit/s with 10% changed, it took 5.01, 4.87 and 4.92 s against 4.65, 5.02 and 4.58. So it may cost 5% there. I kept it, since the real job at 10% took 4.7 s against 4.9.

Takeover never fired for that owner, since it was neither silent nor far behind, and all its parcels were already asked for, so none could be borrowed. Now, once most sources are done, a host that needs more than a sixteenth of the time so far
is left. That applies only to patches, and only after 0.6 s, because otherwise the stores are not idle.

Tried in the same run and not kept: announcing every 30 ms with receipts twice as often (no sure gain, and more messages for large fleets), and one thread for each reader's pause (no gain).

## What is left at 2%

| From the start, s | The slowest hosts | Bound by |
|---|---|---|
| 0 to 1.15 | Compare 4.4 GB | Cores: 1.6 CPU-s for the writers, 0.5 for the store, 0.6 for the network's tunnel, and a tenth lost to neighbours |
| To 1.25 | Commit | |
| To 1.55 | The last deltas pass an owner and a twin | Four hops, each behind a busy core |
| To 2.5 | Sum and patch 8.75 GB | Memory: the slowest VM copies 9.3 GB/s, so its roofline is 0.7 s |

The median host is done at 1.9 s. For the slowest to reach 2 s, its pause would have to begin before the commit.

## The misses

- **2% takes 2.5 s, against 2,** for the reasons in that table. With 90 s between versions the four that I timed took 2.4 to 3.3 s. Three of them were a run's second or third version, which take 2.8 to 4.2 s back to back as well, so I can't tell whether anything goes cold.
  The second version costs the stagers 50 CPU-s more than later ones, which I did not trace.
- **The worst version is 1.5 to 1.6 times the median at 2%,** against 1.4, and 1.2 times at 10%. It is the second or the third in each run: see [lost packets](#lost-packets).
- **The first step at a higher share is slow:** 13.2 s at 30% where the next two took 9.0 and 8.1, and 20.3 s at 60% where the next took 10.8. The time is before the commit, and the stores use half as much processor time again. I suspect their first use of larger buffers, and have no profile.
- **The first version takes 60 s, against 55,** on VMs where 0.3.0 took 67. The commit comes at 35 s, the median host is done at 49 to 53, and the slowest reads its spill file for 11 s.
- **Nodes and readers use 620 CPU-s at 10%, against 450:** 255 in stagers, 230 in readers, and 135 in stores. Readers still decode each change twice, and each byte is summed.
- **Steps of up to 2% on one machine are 10 to 30 ms slower than in 0.3.0,** for 1 GB. That model now has 64 extents where it had 32, which [owners need](owners.md#small-fleets), so stores write twice the files, each with parity.
  The profile of the stores is flat: creating and syncing files, the disk's interrupts, and compaction's reads. The writer also copies each section before it compares it.
- **With 4,096 readers, the second and third versions cost readers five times 0.2.0's processor time,** and later ones 1.7 times. They sum their tiny tensors until four versions in a row have come whole. Sync time is the same from the second version on, and the first is a fifth slower.
- **`columns` was not timed again,** nor gloo beside it: it needs 38 GB. It was 5% slower than 0.3.0 on 32 cores, before [the borrowing was mended](takeover.md#borrowing-when-every-twin-is-as-slow-as-the-next).

## The next three bottlenecks

1. **The slowest reader's pause,** 0.7 to 1.1 s, which is its memory's speed. Only not reading unchanged bytes would shorten it.
2. **The trainers' hosts,** 1.15 s. The writers' pass takes one and a half times a plain copy, and shares four cores with the store and the network.
3. **Four hops after the last delta,** 0.3 s at 2% and over a second at 10%. If the second holder were the owner, there would be three, and a trainer's link would carry each delta once.
