# Syncs with faults on twelve machines

## The question

On one machine, stores, ranks and readers share the cores and one disk, and a store has a few hundred MB. The real job gives each store 9 GB and each host four cores.
Does a sync still cost only its change there, while a store reads those 9 GB back, while repair copies them, and while a relaunched trainer fills its snapshot?
One machine can't tell, since twelve hosts would share its one disk and its memory.

## What ran

Twelve VMs had 4 cores and 16 GiB each. At the median their links carried 325 MB/s (231 at the least), their disks synced 359 MB/s, and all cores together copied 24 GB/s.
`halvard-real-eighth-events` ran three times at f7f255c6, and release 0.4.0 ran its first 16 versions once, afterwards. No run had a wrong byte or a failed read.

| Sync, s | 0.4.0 | Run 1 | Run 2 | Run 3 | Goal | Met |
|---|---|---|---|---|---|---|
| Undisturbed, five versions | 4.1 to 4.6 | 1.37 to 1.74 | 1.55 to 1.69 | 1.48 to 1.76 | As with `--trust-disk`, which took 1.46 to 1.77; then 1 | The first |
| A store is killed | 13.0 | 2.27 | 2.39 | 1.82 | Undisturbed + 1 | Yes |
| The leader is paused | 18.1 | 3.57 | 4.68 | 3.33 | Undisturbed + 3 | In two runs |
| The two syncs after each fault | 6.1 to 9.0 | 1.62 to 1.94 | 1.47 to 2.28 | 1.75 to 2.21 | 1.3 × undisturbed | In 10 of 12 |
| A relaunch during repair, at once | 27.3 | 10.44 | 11.04 | 11.77 | 6 | No |
| A relaunch, 30 s after opening | | 1.82 | 1.95 | 1.74 | Undisturbed | Within 0.4 s |
| 10% changed, three versions | | 2.53 to 3.09 | 3.17 to 3.73 | 2.84 to 3.42 | 2.5 | No |

Another run had no fault, and a version every 8 s. Its two relaunches published at once and took 5.92 and 4.92 s. Its other sparse syncs took 1.26 to 1.71 s, and one took 2.28 because a reader paused for 1.3 s.
Those versions were saved after 4.0 to 5.4 s, where 0.4.0 committed after 3.7 to 4.2.

## The misses

**One second.** The slowest trainer is blocked for 0.9 s, and the slowest reader pauses for 0.4 s. Everything between takes about 0.2 s. A trainer's host must read 8.7 GB, its arrays and their snapshot, which its memory allows in 0.2 s.
The writers used 1.6 to 1.8 processor seconds on each host, or 0.45 s of four cores. The store beside them used about as much again. So these hosts are short of cores, and the next gain is in the stores' cost for each delta.

**10% changed** is bound in the same way: the trainer is blocked for 1.5 s. A reader host's 409 MB also need 1.3 s of a median link, and 1.8 s of the slowest. Repair was still running in all three runs.
The first step at that share was at most 0.35 s slower than the second.

**A relaunch during repair.** A fill must get 4.37 GB into each host. From the host's own disk that took about 4 s, and over the link it would take 13 s. After the faults repair had moved chains off their writers' hosts,
so we take the 11 s for a mix of the two. We didn't count the fill's bytes by source.

We also guessed that a store's limit of two loads at a time held the fill back. With eight, on a later commit, relaunches without a fault took 5.02 and 4.69 s, but the syncs after them took 2.2 and 2.6 s, and saving up to 13 s. One run can't tell that from noise, so the limit stays.

**Saving after a fault** took up to 81 s. A store that is away for 25 s counts as lost after 20, so its chains are copied although it returns, and the next fault came before that ended. Nobody waited for those versions,
so repair kept giving way to the syncs, which followed each other without a pause.

**A first version** is no faster than before: 37 to 39 s, of which the readers pause for 10 to 11 (13 in 0.4.0). One run with threads that read the spill file paused for 11.1 s, so those gained nothing here.
