# Saving gives way to a fill, and both read past the page cache

## The problem

[On twelve machines](returns-on-twelve-machines.md), a trainer that was relaunched and published at once took 9.5 to 11.0 s. We had called that a relaunch during repair, and blamed the length of the chains and the links.

Those runs' reports say otherwise. In that version the stores received 221 MB, which is its deltas, so **repair was over.** But the version before was still being saved, and would be for 20 s more.
We replayed the same faults at a sixteenth of the size and of the link's rate. That relaunch took 1.3 s, where one extent needs 1.9 s of the link, so no extent came from another host.

The code then showed four causes:

- A pass of saving rebuilds both copies of everything, 8.75 GB on each host, on four threads. It gives way for 5 s in all, which earlier syncs use up, and not at all once it is eight publishes behind.
- A store rebuilt two extents at a time for all of its askers, and each waited for the disk and computed in turn. So the fill had two of six threads.
- Every byte passed through the page cache, which takes fresh pages and a copy. A pass copied and checksummed each base twice.
- Each chain's deltas were read into the heap, which gives all but 2 MiB back to the kernel after each.

## The roofline

These figures are for a host with 4.37 GB, four Zen 3 cores, and chains of 14 deltas of 2%.

| Bound | Work | Seconds |
|---|---|---|
| The disk | 5.1 GB at the 2.2 to 2.4 GB/s that such VMs read | 2.2 |
| The cores | 612 million changes at 3.7 ns are 2.3 CPU-s. A checksum and a copy take about 1, and the writers' comparing takes 2. | 1.3 |
| The readers, after the commit | As in any sync | 0.5 |

So the floor is about 2.7 s. Compaction is staggered, so a host's chains average about 20 deltas even in a long job, though single ones reach 32. That floor is 2.9 s.

## What each change gained

Two trainer hosts, each with 8 ranks and a store, had half the real bytes. They shared eight Zen 3 cores and one disk, so the disk's bound is the real job's. One cluster relaunched its trainer at every second version,
each time with other switches. The branch `fill-experiments` has them. Each figure is one relaunch, on chains of 14 to about 20 deltas, and no byte was wrong.

| Switches | Sync, s | The stores' CPU-s |
|---|---|---|
| None, while a pass ran | 3.33 | 18.0 |
| None, at a later version | 2.16 | 9.6 |
| Only: saving gives way to the fill | 1.96 | 9.1 |
| Only: eight extents at a time | 1.93 | 8.1 |
| Only: bases go past the page cache, unchecked | 3.55 | 14.2 |
| Only: deltas go into reused memory, past the page cache | 2.01 | 7.3 |
| The first two | 1.30 | 6.9 |
| All | 2.12, 1.70, 1.66 | 8.4, 8.2, 8.6 |
| All but giving way | 1.60 | 7.9 |
| All but eight at a time | 2.57 | 8.3 |
| All but the direct bases | 1.58 | 8.3 |
| All but the reused memory | 1.80 | 9.2 |
| All but the writer's wide CRC for chunks | 1.60 | 8.3 |
| All but the writer's taking the linear sum from the seal | 1.59 | 8.1 |
| All, and sixteen at a time | 1.43, 1.61 | 6.3, 8.5 |

**This experiment has a flaw:** we didn't control whether a pass was running, waiting or over at each relaunch, and that matters more than any switch. The CPU-s suggest that one ran through only the two rows above 3 s.
So the table shows that a pass beside a fill costs over a second, and that eight at a time gains up to 0.9 s. It shows no gain for direct reads, the wide CRC or the seal's sum, which stay because each removes a pass over the bytes.
With everything on, the fill reads about 3.3 GB/s, where eight `dd` got 2.2 from that disk.

It also found a mistake. At first a pass in a hurry didn't give way to fills either. Three relaunches that came when saving was probably over eight publishes behind took 2.12, 2.29 and 2.48 s with everything on.
Writers that fill publish nothing, so hurrying gains nothing then. That correction was not timed.

## The rules

- **A pass waits while the store rebuilds a whole extent for somebody who waits,** for 10 s in all at most. Both need the same disk, so the pass ends about when it would have. Keepers that only stock up don't count, and neither do other sites.
- **A base that is read once has no check of its own.** Deltas only add, so they give the sealed bytes from no other base. If the result is wrong, the store reads the chunk again with every check, and blames or mends as before.
- **A pass rebuilds from the chunks that it reads back,** while they are in the cache. It still checks the base, its parity, and each unsaved seal.
- An extent that many hosts ask for in pieces still goes through the page cache.

## What we didn't do

| Option | Why not |
|---|---|
| Compaction, the scrub and repair stop for a fill | Each already has a third of one thread or less. |
| Sixteen extents at a time | The gain is within the noise, and sixteen are all that may be in memory, so none could be sent while those load. |
| Apply all deltas to 64 KiB before going on, not to 1 MiB | Patching takes 3.2 ns for each change, not 3.7, since decoding binds it. No sync showed that: 1.48 and 1.73 s. Asking for the next section ahead gained nothing. |
| Fetch into the snapshot's own pages | Most of the zeroing happens in `open`, on huge pages. The fill zeroes only two extents for each rank. |
| Start remote extents first | A host has sixteen fetches in flight, so its link and its disk already work together. |

A host whose store lacks the chains is still bound by its link: 15.8 s for 4.37 GB at 276 MB/s.
