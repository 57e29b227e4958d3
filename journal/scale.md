# Scale

The resulting figures are in [earlier-measurements.md](earlier-measurements.md#separate-machines). This is how they came about.
No run had a wrong byte or a failed read.

## The problem

On one machine, sync time wasn't flat as reader hosts were added. With 256 writers, a 16 MB model and one cohort at
25 Mbit/s (bound 5.24 s), 8, 32, 128 and 512 hosts took 5.5, 5.9, 6.8 and 13 to 18 s. A quarter of `moe` took 1.5 to 1.6
times its bound. Traces and byte counts showed two causes in the design, and a profile showed two more.

## The leader's link grew with hosts × extents

Each host got the manifest from the leader twice, in announcements and whole. That was 6.9 MB a version at 512 hosts, or
2.2 s of its link, and `moe` would have needed about 26 MB. Only the last of these options was built:

| Option | Why, or why not |
|---|---|
| Don't send again what was announced | It only halves the bytes. |
| Tell a host only of the extents that it owns, and let digests come with relayed parcels | The fewest bytes. But it moves the check against the commit, on which exact reads rest, and a host needs every holder as soon as an owner fails. |
| Let hosts watch through a parent host | It saves messages too, but a paused parent hides a commit. |
| **Answer with the hash of the answer, and fetch the bytes through a courier** | One mechanism for layouts, manifests and announcements, outside the leader's state machine. The hash is the leader's answer to this very call, so no promise depends on the courier. |

Hosts can only share equal answers, and announcements had been cut for each host as it asked. They are now cut once for
each publish. I meant to use couriers only above some number of hosts. But then no fault test would ever have met one, so
every cohort of three uses them, and `halvard` shows no cost.

| Catalog bytes a version | Before | After |
|---|---|---|
| `halvard` | 0.89 MB | 0.10 to 0.14 MB |
| 128 hosts | 1.8 MB | 0.15 to 0.19 MB |
| 512 hosts | 6.9 MB | 0.5 to 1.5 MB |

## A large cohort had too few parcels for each owner

With 256 parcels, each of 128 owners has two. It can't send until its extent is stored, and it can't catch up later, since
its link is then full. Now the leader splits a cohort of over 48 hosts, and each part takes its own copy from the stores,
whose links were idle anyway. Hosts needed no change: they get a shorter list. I had planned for each part to copy from the
one before, which would have been a chain again.

Parts are chosen by a hash of the address. Cutting the sorted list would give equal parts, but one host leaving would
move a host in every part, and all would deal their parcels again in mid-sync.

The release against this and the other changes here, alternately on an idle 32-core VM, three runs each, later versions:

| | Before, s | After, s |
|---|---|---|
| 128 hosts | 7.03, 7.81; 8.73, 7.00; 8.07, 7.29 | 6.35, 6.19; 6.41, 6.57; 6.28, 6.34 |
| `halvard`, which isn't split | 6.45, 6.63; 6.48, 6.52; 6.33, 6.54 | 8.95, 6.46; 6.46, 6.53; 6.47, 6.63 |
| `columns`, now in two parts | 6.59, 6.48; 6.44, 6.56; 6.53, 6.57 | 10.97, 6.64; 6.39, 6.68; 6.50, 6.55 |

The 8.95 and 10.97 s belong to [the second buffer](#the-second-buffer). **The price of splitting is the commit**, since
pulling ahead now fills the stores' links while they still take and confirm extents. With 256 hosts, one run of each on a
busy machine:

| Stores may be busy for | Parts | Commit, s | Sync, s |
|---|---|---|---|
| A third of a sync (chosen) | 8 | 1.01, 1.27 | 7.03, 7.10 |
| A sixth | 4 | 0.64, 0.52 | 6.97, 6.65 |

One run can't tell those sync times apart, and every run on separate machines had a third, so it stays. A sixth deserves a
proper race.

Six faults in one run of 128 hosts cost no byte and no read: a stager was killed, paused, cut off or slowed, a store was wiped,
and the leader was killed. Healthy hosts took 6.3 to 7.4 s.

## Processor time

| Finding | Change | Before | After |
|---|---|---|---|
| A relay polled each draining socket about 35 times, and each pull zeroed a new 256 KiB buffer | Poll at an eighth of the last drain's time; reuse the buffer | Stagers of 32 hosts: 15.1 and 13.3 CPU-s a version | 10.8 and 10.6 |
| 1,024 ranks each had a call open, and got four keepalives a second | One every 2 s | The leader in a quarter of `moe`: 2.8 and 3.3 CPU-s a version | 1.6 and 1.8 |

Both were timed on a busy machine. A profile showed 9% in `memcmp`, and I blamed relays that try a delta for each asker.
That was wrong: it didn't appear in a profile of the sync alone. I considered sending several small parcels for one
request, and didn't. A real host makes 200 pulls a second here, and only a machine that plays hundreds of hosts minds.

## The second buffer

A host touched both its buffers when its readers opened, which in the benchmark is just before the first version. Now the
second is touched after the first version is released.

| | Both at once, s | The second later, s |
|---|---|---|
| First version of `halvard`, capped | 7.64, 7.41, 7.47 | 12.42 on a new VM, 6.98, 6.82 |
| First version of `columns`, capped | 8.61, 8.20, 8.18 | 6.94, 7.22, 6.80 |
| First and second version of `halvard`, uncapped | 4.42 and 0.61; 4.41 and 0.58 | 2.35 and 1.92; 2.27 and 1.93 |

It is a trade-off, and commit `0cb4f45` has the other side. When the second version follows at once, as it does in the
benchmark, it pays what the first saved: up to 10.97 s on memory that the VM had never touched. A job's versions are a minute
apart, so I took the faster first one. I had hoped that it would also cure the first version on a new VM, which took 12.33 s
before. It didn't. That is one machine faulting in 64 hosts' buffers; on 96 new machines, a trial run's took 7.86 s.

## On separate machines

The benchmark ran there unchanged. `halvard` took 7.09 s, where one machine gives 6.5 s, and **missed its target of 6.99 s**.

- **The links carry less than their cap.** One plain TCP flow got 34.5 to 46.4 MB/s of the 46.9, and about 43 in the
  middle (a slip in my probe lost about half of the 32 pairs). In mid-sync, hosts received 42 MB/s. That makes the bound about 6.1 s. Plain TCP between all of 32 machines at once
  got only 12 to 39 MB/s.
- **The start** costs about 0.25 s.
- **The end** costs 0.4 to 1.1 s. Most hosts finish together, and then a few pulls take up to a second over an idle link.
  Readers sent about 0.1% of their segments again, and a parcel is only nine of this network's packets. So I suspect
  timeouts after a loss, but I took no capture.

| Tried | Later versions, s |
|---|---|
| As it is: a window of 20, 8 sends at a time, BBR | 7.39, 7.47, 7.73 |
| 32 and 16 | 7.44, 7.53, 7.45 |
| 12 and 4 | 7.60, 7.67, 7.77 |
| CUBIC | 7.66, 6.97, 7.17 |

Those four had tracing on. Then I gave up on a host's last six pulls as soon as they took longer than usual, instead of four
times as long (commit `da9499f`). I expected to gain 0.4 s, and **lost**. Alternately, three runs each:

| | `halvard` on 96 machines, s | `hot-shard` on one, s |
|---|---|---|
| **As it is** | 6.99, 7.20, 7.50; 7.16, 7.26, 7.09; 6.90, 7.01, 7.01 | 5.92 in two runs of the release |
| Giving up sooner | 7.87, 7.16, 7.66; 7.53, 7.16, 7.52; 7.03, 7.42, 7.10 | 6.11 to 6.25 in two runs |

A cancel throws away a parcel that was nearly there, and closes a warm connection. Asking a second source *without*
cancelling needs a second slot for the parcel, and wasn't built.

**`moe`** first ran with eight reader hosts on each 2-core machine, and took 7.73, 7.35 and 7.09 s. The network's tunnels use
the same cores. With four hosts on each it took 6.0 to 6.7 s, and **missed its target of 6.29 s** in the median. If these links
also carry 92% of their cap, which I measured only at 375 Mbit/s, it is 1.18 times the bound. Its first version takes 10 to 11.2 s. I suppose that is 4,096 readers
decoding the layout and planning, 32 to a machine, while their hosts make their connections; I didn't profile it.

**More hosts** first ran at 25 Mbit/s, as on one machine. There a parcel is a single packet that takes 20 ms, and all sizes were
slow alike: medians of 8.0, 8.2, 8.6 and 7.4 s for 8, 32, 128 and 512 hosts. So the page has four times the bytes and the
rate. In both series 512 hosts are helped by sharing a link four at a time.

**140 GB** worked at the first try. The commit took all but 0.7 s of the sync, and matched the probe of the disks. Only after
the machines were gone did I see that the probe's 240 MB/s is also the rate at which they touch new memory. It should have used
direct writes, as stores do. So I can't say whether the disks or the links (30 s) were the limit.

## The next three bottlenecks

1. **Storing, at real size.** `disjoint-full` took 37.0 s to put 8.75 GB on each store, and readers were done 0.7 s later. On
   200 Gbit/s links a disk would need 1.6 GB/s to keep up, and a store used 16 CPU-seconds a version. Deltas don't spare the
   disk, since every version is written whole. Storing them as deltas would cut that to about 3%.
2. **Pulling ahead delays the commit, and the end is ragged.** The commit takes 0.6 s with 32 hosts, 1.2 s with 128 and 2.4 s
   with 512, when stores send 12 copies. Stores should send to readers only what their writers and the leader leave of the
   link. At the other end, the last few pulls cost up to 1.1 s, as above.
3. **Demands that overlap without being equal don't relay**, so the stores send each its own copy. `overlapping` takes 3.4 to
   3.8 times its bound ([untuned-workloads.md](untuned-workloads.md)). Such hosts have no couriers either: in `disjoint-full`
   the leader sent and received 18 MB a version. Parcels would have to be named by what they hold, not by a demand.
