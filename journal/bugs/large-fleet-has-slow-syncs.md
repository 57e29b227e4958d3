# Open: a fleet of 1,000 hosts has a slow sync now and then

## Found by

Three runs of `target-counts`, on [64 machines](../the-target.md#the-counts-in-release-07) that had 19 hosts each.

## How it shows

No byte was wrong, and no read failed.

| Run | Median, s | The slow syncs |
|---|---|---|
| 1,024 extents | 2.2 | 7.5 s straight after the first version. 13.7 s when a stager was paused, of which 11 s came before the commit. |
| 30,720 extents | 6.9 | 25 s, three versions after the leader was killed. The leadership changed five times in 21 s. |
| The same on other machines, with the stores' cheaper upkeep | 7.5 | 25 s straight after the first version, 18 s after a store was killed, and 13 and 14 s with no fault |

## Cause

It is not traced to one thing. These are seen:

- Hosts that leave a late relay dial keepers and stores that they had never asked. Nothing bounds those detours, so a host has 300 to 1,500 connections after a first version, and keeps them for five minutes.
- The leader still sends 0.1 to 0.8 GB in each such sync, over a link of about 200 MB/s. A host that lacks over 512 announced extents takes the whole manifest, and so does one whose manifest repair has edited.
- A new leader orders copies before it has heard most stores' inventories. In the second run 76 of them failed with "no store that answers has" the newest version's extent, each within 5 s of an election. That version was read rightly, and saved.
- Why the commit waited in the first run is unknown. The same fault cost nothing in the other two.

## What is left

Hosts with cores and links of their own have not been tried. A leader on a link of 100 Gbit/s would send those bytes in under 0.1 s.
