# A sync on fast hosts

## The problem

Once the reading back had left the commit, a sparse sync on fast links was bound by processors, and by cores that stood idle. `real-ranks` has four writers of 540 MB and two readers of 1.1 GB, and three quarters of
its sync were one thread's comparing in each writer. In `real-slice` at 2,000 Mbit/s the readers' links were idle for the first half of the sync.

Seconds are from idle VMs with 32 AMD EPYC cores, with TLS and `--trust-disk`. Such VMs differ by up to a factor of two, and one drifts by a tenth within minutes, so compare only within a table. Shares of a profile are from a busy
Zen 5 machine, and a build without link-time optimisation.

## What each change gained

One build switched the changes on in turn. Each figure is the median of seven versions at 2% changed, in ms.

| Added | `real-ranks` | `real-slice`, 2,000 Mbit/s |
|---|---|---|
| Nothing, at the start and at the end of the series | 461, 511 | 484, 548 |
| A writer has its share of its host's cores | 323 | One thread, as before |
| Deltas are announced when a batch is full | 306 | 456 |
| Over 8 cutters | 280 | 469 |
| A reader has up to 8 threads | 268 | Four, as before |
| A thread verifies each 256 KiB of patches, not each MiB | 269 in the slow minutes at the end, and 230 with 16 threads | Not run |

**Writers' threads.** The leader tells a rank how many hosts have extents, which it counts from the turns that it has logged anyway. A rank takes the same share of its host's cores as it has of a host's bytes. Giving every rank all cores
would be simpler, but then a host's first deltas come late, since all its extents advance together. For that reason too, a thread does at least two extents. Four threads a rank were as quick as eight (273 against 280),
because memory binds on one machine.

**Announcements.** A delta waited 80 ms for its announcement, and up to a tick of 50 ms more. Now a batch goes once it stands for a 32nd of the model and for 32 MiB. Batches are 0.5 ms apart for each waiting host, so from 160 hosts on nothing changes for the leader.

**Cutters.** The run had up to 32. The limit is 16, since a cutter may take 18 MB, and the target's hosts give us 16 cores.

**Readers' threads** last for one call, and each new one faulted its scratch memory in. They now leave that to the next. Sixteen threads doubled the readers' processor time, which an engine's host would miss, so the limit is eight.

**Large steps** were decoded one after another, though the unary numbers already say where each one's bits begin. Sixteen at a time take a quarter to a third less of decoding, where elements are redrawn. Training's steps are mostly small, and gain less.

## What failed

| Tried | Result |
|---|---|
| Verifying with one product for each change, in 2,048 running totals, where a box is too large for a table of keys | 0.027 CPU-s for each GB before and after. Adding to memory costs what the three products did. |
| Waking readers after the commit for every 4 parcels, and not only each 4 MiB | 449 ms against 456 and 469 on `real-slice`, and 168 against 166 on a smaller slice |
| One thread for each reader of `real-slice` | 437 against 456 and 469, with the same pause. Memory binds it: 8.7 GB are read and half is written in 0.15 s. |
