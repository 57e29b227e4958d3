# Repair pauses while a sync is in flight

## The problem

On 12 machines, the syncs beside the repair of a dead store took 6.6 and 8.1 s, against 4.0. Repair had [a quarter of a busy store's time](background-share.md), but it
looked at the traffic only between extents, and waited only if it had just worked. A sparse sync is about as long as a few extents take to copy, so it met two copies
in full flight on every store. Their source's link is also the link of that host's writers.

## Options

| Option | Why not, or why |
|---|---|
| A smaller share, still between extents | The copies that are in flight when the sync begins are most of the harm. |
| Fetch chunk by chunk | Each MiB pays a round trip and a read of the disk, also while the store is idle. |
| The source pauses | Its socket has taken megabytes by then, and it can't tell a repair from a put that a commit waits for. |
| A credit of waiting time, earned by working | Once the credit is spent, pauses and slices alternate every millisecond. The kernel refills the socket in each pause, so the link stays full. |
| **The receiver stops reading, on a fixed rhythm** | Chosen. TCP stops the source within a window. |

The store looks at its traffic before every 128 KiB of a base, and before every delta of a chain. It waits until there has been none for 0.4 s, or for 2 s at most, and then copies
for 0.5 s. I expected a sync of under 2 s to have the links to itself, and a longer one to grow by a quarter at most.

The scrub's lull of 150 ms is too short here. A short delta travels inside its request, so a store on a slow link hears of it only when it has all arrived.

## What it gained

Nothing, on a slow link. Four stores on 100 Mbit/s hold 512 MiB, a version comes every 2.5 s, and one store is killed for good. Each row is one run, and the second shared its machine with two other clusters.

| Sync, s | Before repair begins | Beside repair |
|---|---|---|
| Repair never gives way | 0.34 to 0.39 | 0.71, 0.54, 0.58, 0.63, 0.49 |
| It pauses | 0.37 to 0.42 | 0.72, 0.69, 0.80, 0.57, 0.51 |

The goal was 1.3 times, and this is 2.1. My wrong guess was probably that a window is small. Those links queue 64 MB and drop nothing, so a window can grow to megabytes, and 4 MB take 0.34 s, which is a whole sync.
A trial bears that out. With `SO_RCVBUF` at 128 KiB on the connection of each `ReadExtent`, those syncs took 0.47 to 0.55 s against 0.42 to 0.51, in one run on a busy machine. It was not adopted at first, because a fixed window
would hold repair to about 5 MB/s across 40 ms. The window must follow the link's least round trip.

On 12 machines, where such a window passes in 15 ms, the syncs after a fault took 1.6 to 1.9 s against 1.4 to 1.5, in one run. That run had no counterpart without the pauses.

## Costs

- A store that is never idle repairs at a fifth of its speed, where it had a quarter.
- A store that takes no part in the sync, such as a new and empty one, doesn't know of it and goes on copying.

## A small window on thin links

Repair now sets that window of 128 KiB if its last extent came at under 20 MB/s, and if the link's least round trip lets twice that rate through. So a fast or a long link is never held back.
The same experiment, with one run of each on a machine that ran nothing else:

| Sync, s | Before repair begins | Beside repair |
|---|---|---|
| No window | 0.36 to 0.39 | 0.63, 0.64, 0.54, 0.74 |
| The window | 0.36 to 0.39 | 0.43, 0.48, 0.51, 0.52, 0.43 |

The worst sync takes 1.4 times the usual, where it took 1.9, so it still misses the goal of 1.3. Repair copies about 13% less in each interval. The second run also had [the changes for returning stores](returning-stores.md), but no store returned.
Fast links were not measured.
