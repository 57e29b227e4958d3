# Round trips to a far site

## The problem

With 150 ms between sites, a sync should add at most five round trips to the link's time. Counted from the last stored extent, the worst path was this:

| Step | Before | Now |
|---|---|---|
| An announcement's hash arrives, and the courier fetches its bytes | 1.5 | 0.5 |
| The host watches again, and hears of the commit | 1 | 1 |
| It resolves and holds the version, and the courier fetches the manifest | 2 | 1 |
| It asks for the extents that weren't announced | 1, and 1 for each further window | 1 |
| Any request that finds no idle connection | 3 | 0 |

`stage` adds one more, to raise its hold, unless it has `lease=True`.

## What each step gained

These are the round trips that the simulation's far site took longer than the trainer's, with 8 hosts at each. The first version, on new connections, takes 7.

| | Round trips |
|---|---|
| The first member is the courier and calls in full; far requests take up to 2 MiB; one spare connection | 1.7 to 2.8 for changes, and 3.7 to 6.0 for whole versions |
| With keepers | 1.9 to 5.3 |
| Inputs that come together share a request; two spares; far parcels aren't spread over holders | 1.8 to 6.0, and usually 3.8 |
| **Spares to every holder of what a host asks for**, and spreading again | 1.5 to 3.5, in 60 syncs |

Every slow sync had a handshake in it. I first blamed bursts of requests, and then the spreading. A trace showed single requests that found no connection at all: a host doesn't ask the same holder in each version.

The leader could send each far host its answers in full. That costs 40 bytes for each extent and host, or 0.8 GB a version at 60,000 extents and 340 hosts.

## Real sockets

These are single runs on one machine, with 150 ms and 10% changed.

| Far site | Link's time, s | Sync, s | Round trips added |
|---|---|---|---|
| 8 hosts, 100 Mbit/s | 0.24 | 0.51 to 0.78 | 1.8 to 3.6 |
| The same with Reno in place of BBR | 0.24 | 0.52 to 0.71 | 1.9 to 3.1 |
| The same with BBR, 15 s apart | 0.24 | 0.72, 0.76 | 3.2, 3.5 |
| `site-outage`, while undisturbed | 0.24 | 0.71 to 0.91 | 3.1 to 4.5 |
| 2 hosts, 1 Gbit/s, with a least window of 4 MiB | 0.19 | 1.2 to 1.8 | **7 to 10** |

I expected Reno's slow start after idle to show, and at 100 kB a connection it doesn't. Stores ask for BBR all the same, since Linux exempts only that from it. Its gain is argued, not measured.

The last row misses. Each host needs 12 MB, and its window opens only after requests that were prompt, which those on cold connections aren't. So the hosts of a small site now share a least window of 64 MiB.
That is the same number of flows as in a site of 16 hosts. **It has not been timed.** Nor has 10 Gbit/s, which the [delay line](delay-line.md) can't carry. On paper it takes 190 MB in flight, or about 90 connections.
