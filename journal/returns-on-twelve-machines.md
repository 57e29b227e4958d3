# Returning stores and keepers on twelve machines

## The question

A relaunch during repair was [the one sparse sync over 10 s](syncs-on-twelve-machines.md). In the simulation, a store that returns now gets its chains back for the deltas that it lacks, and the fill reads the host's own disk again.
Does that hold with 9 GB on each store and four cores on each host, where the returning store must also read its bases back? And do keepers, which fetch 2.2 GB each after the first sparse sync, slow the syncs beside that?
One machine can't tell, since twelve hosts would share its one disk and its memory.

## What ran

`halvard-real-eighth-events` ran three times at 4a4c0be3, on twelve VMs with 4 Zen 3 cores and 16 GiB each. A control ran once with `--keep-memory 0`. No run had a wrong byte or a failed read. We didn't measure these VMs' links or disks.

| Sync, s | Run 1 | Run 2 | Run 3 | No keepers |
|---|---|---|---|---|
| The first version | 59.5 | 53.4 | 43.8 | 54.5 |
| Undisturbed, while the keepers fetch | 1.97 to 2.33 | 1.94 to 2.92 | 1.74 to 2.05 | 1.86 to 2.33 |
| A store is killed | 2.07 | 2.76 | 3.05 | 2.32 |
| The leader is paused | 3.90 | 4.57 | 3.94 | 3.85 |
| The two syncs after each fault | 1.84 to 2.26 | 1.82 to 2.53 | 1.72 to 2.93 | 2.10 to 2.38 |
| A relaunch during repair, at once | 9.52 | 10.95 | 9.53 | 10.48 |
| A relaunch, 30 s after opening | 2.61 | 2.12 | 2.00 | 2.60 |
| 10% changed | 3.27 to 4.21 | 3.26 to 3.82 | 3.54 to 3.96 | 4.01 to 4.14 |
| The slowest saving | 76 | 89 | 71 | 81 |

**Keepers cost no time that these runs can show.** After the first run we blamed their fetching for the slow saving, and the control was just as slow. A stager's peak memory is 3.2 GB with them, and 1.4 GB without.

**The relaunch gained about a second, not the seven of the simulation,** which has no processors. The four stores used 64 to 89 processor seconds in that version, against about 8 in others.
So the fill is probably bound by rebuilding each extent from its base and 14 deltas.

**Saving after a fault is no quicker.** These syncs follow each other with no pause, and the second fault comes 37 s after the first.

## The second question

Undisturbed syncs took 1.4 to 1.8 s on other VMs, before racks, sites and keepers. Have those slowed them, or do the VMs differ? Only both builds on the same VMs can tell.
And does a relaunch with no fault at all get slower as the chains grow?

Twelve other VMs, with Zen 5 cores, ran ce571873 and 8357cfb9 in turn: a first version and six at 2%, three times each, with no wrong byte.

| The six syncs, s | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| Before | 1.25 to 1.69 | 1.47 to 1.83 | 1.47 to 1.91 | 1.57 |
| After | 1.56 to 1.82 | 1.37 to 1.88 | 1.49 to 1.89 | 1.74 |

So most of the gap was the VMs, but **these syncs are about a tenth slower than before.** The keepers fetch their bases until version 8. In one longer run, versions 9 to 15 took 1.26 to 1.49 s, so the cost seems to end with that fetch.

In that run, with no fault, a relaunch took **3.3 s on chains of one delta, and 5.7 s on chains of 14.** The stores used 16 and 46 processor seconds.
In a profile of one host over those 10 s, the store had 53% of the cores: 15 points for the vector kernels, 13 for the kernel's copies out of files and sockets, and 5 for CRCs. Zeroing the writers' new memory took 7%.
A chain may have 32 deltas, so the worst relaunch is slower than any that we have run. [A later entry](quicker-fills.md) found that the fill was competing with saving, and not with repair.
