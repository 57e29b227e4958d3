# The real job at default settings

## The question

The job of 140 GB has only run with `--trust-disk`, before unsaved versions, stand-ins and keepers. [Twelve machines](returns-on-twelve-machines.md) carry the same bytes on each host, but have 4 stores and 8 reader hosts.
With 32 stores and 64 reader hosts, a sync waits for the slowest of eight times as many machines, a lost store's share goes to several partners, and each reader host asks 32 keepers.
Do syncs at 2, 10 and 30% take 1.5, 3.5 and 7 s there? Does every sparse sync stay under 10 s when a store is killed, the leader is paused, or the trainer is relaunched?
One machine can't tell, since the readers' arrays alone are 560 GB. The smallest cluster that can is the job's own 96 hosts.

## What ran

`halvard-real-events` ran once at 5eaa388e, on 96 VMs with 4 cores, AVX-512 and 16 GiB. Their links carried 218 MB/s at the median and 88 at the least. The readers checked 15 TB, with no wrong byte and no failed read.

The first start failed: the benchmark wanted 43.7 GB of disk for each store, since it takes every step for the densest. The VMs had 25.6, so the run had `--no-room-check`. One store had used about 16 GB at the end.

| | Sync, s | Aim | The median host | Commit | Trainer blocked | Reader's pause | Saved |
|---|---|---|---|---|---|---|---|
| The first version | 55.1 | | 42.8 | 35.9 | 2.1 | 7.4 | 36 |
| 2%, 12 versions | 2.38 to 3.47 | 1.5: missed | 1.8 to 2.3 | 1.1 to 1.7 | 1.0 to 1.5 | 0.7 to 1.0 | 19 to 59 |
| A store is killed | 2.50 | 10 | 1.7 | 1.3 | 1.1 | 0.6 | 27 |
| The leader is paused | 4.94 | 10 | 4.3 | 3.8 | 1.1 | 1.1 | 48 |
| The two syncs after each | 2.49 to 3.11 | 10 | 2.0 to 2.1 | 1.1 to 1.3 | 1.0 to 1.2 | 0.6 to 0.7 | 45 to 53 |
| A relaunch, at once | 3.65 | 10 | 3.3 | 2.7 | 2.6 | 0.7 | 27 |
| A relaunch, 30 s after opening | 3.01 | 10 | 2.4 | 1.6 | 1.2 | 0.6 | 19 |
| 10% | 5.24, 5.37, 4.61 | 3.5: missed | 4.0 to 4.4 | 3.0 to 3.4 | 1.6 to 2.0 | 0.9 to 1.2 | 20 to 47 |
| 30% | 8.16, 8.72, 6.92 | 7: missed twice | 6.0 to 7.1 | 4.9 to 5.2 | 1.7 to 2.8 | 1.0 | 21 to 33 |

**No sparse sync took 10 s.** The relaunch, which took 9.5 to 11.0 s on twelve slower machines before [the quicker fills](quicker-fills.md), is no longer the worst event.
Release 0.4.0 took 2.5, 4.8 and 9.0 s with `--trust-disk`, on other VMs with slower links. So the defaults now do about what that option did, and an undisturbed sync has gained nothing that these runs show.

## Why the aims are missed

| Seconds for one host | 2% | 10% | 30% |
|---|---|---|---|
| A reader's link: 133, 471 and 1,055 MB at 218 MB/s | 0.6 | 2.2 | 4.8 |
| The same at the slowest link's rate | 1.5 | 5.4 | 12.0 |
| Its four cores, for the stager and the readers, without the tunnel's share | 0.9 | 1.8 | 2.8 |
| A trainer's four cores, for comparing alone | 0.4 | 0.6 | 0.8 |

The slowest link can't have stayed that slow, since the syncs of 30% were quicker. At 30% the median host is near its link's time plus its pause, 5.8 s.
At 2%, the median host ends 0.8 s after the commit, which is about the pause. The commit follows the slowest trainer, whose comparing takes nearly three times its cores' bound, beside a store that is saving.
Then the slowest of 64 hosts comes 0.4 to 1.4 s after the median. Three hosts were the slowest in 13 of those 20 syncs, so that is probably their VMs.

So 1.5 s needs a shorter pause and a shorter block, and [both are passes over all of the memory](work-for-each-change.md). A reader host also receives a fifth more than in 0.4.0, which is the uncut deltas that it keeps.
The keepers held 97 GB by version 6, and 119 GB of the 140 at the end. Each may use only an eighth of its 16 GiB.
