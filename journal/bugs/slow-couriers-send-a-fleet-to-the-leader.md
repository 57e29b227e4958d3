# Slow couriers send a whole fleet to the leader

## Found by

The first run of `target-counts` with 30,720 extents, on [64 machines](../the-target.md#the-counts-in-release-07).

## How it showed

The leader sent 0.9 to 1.4 GB in a sync that changed 1 MB, and was often voted out for being slow. Each new leader had all hosts ask again.

## Cause

A manifest of that many extents has about 1 MB. A courier must send it to 63 hosts, and each of those gave up on it after one second, even while the bytes were arriving.
All 1,024 hosts then asked the leader, whose link carried 150 MB/s. The leader also copied and compared the whole manifest for each host, and made each late host's announcement anew.

## Fix

A host keeps its calls open, and each second it asks one more courier. Each turn has twice as many couriers as the one before, so the leader's load only doubles. Copies of a manifest share their lists, and a batch's announcements are made once.

## Tests

`slow_couriers_cost_the_leader_few_more_copies`, in `testing/sim/src/fleet/crowds.rs`. The leader sent 18 copies to its 32 hosts before, and may now send eight.

## Cost

A host whose couriers are all silent, or cut from the leader, now waits a second for each turn, where it waited one in all. A roster of 16 has up to three such turns, and each doubling adds one.
With 12 of 16 hosts cut from the leader, [a read took up to 3 s](../checking-the-last-fixes.md), against 1 s before. With all 16 cut from each other it took 4.5 s, against 2.7 s.
