# Untuned workloads

## The question

Reshard was built around a few large jobs. To find what those hide, we wrote jobs of other shapes, ran them before
changing anything, and fixed the worst gaps. [`bench/README.md`](../bench/README.md#untuned-workloads) lists them.

Figures are from an otherwise idle 32-core AMD EPYC VM with one virtual disk, three runs each, unless they say otherwise.
"Before" is `fe870bd`, run alternately with the fixes. A range covers all runs. No run had a wrong byte or a failed read.

## Gaps that were fixed

### A store read far more than it served, and outside its budget

A parcel from the disk is checked in whole chunks, and a narrow column touches every chunk of its extent. Each pull read
all of them into a buffer of its own, 32 pulls at a time. Now an extent returns to memory once reads have touched a
quarter of it, if the budget has room, and leaves 3 s after the last read. Without room it passes through a buffer of
one chunk.

| `narrow-columns`, on loopback | Before | After |
|---|---|---|
| Default budget: stores' CPU for the last version | 4.9 to 5.5 s | 1.5 to 1.8 s |
| `--no-stagers`, `--store-memory 64MiB`: a store's peak memory | 680 to 755 MiB | 139 to 141 MiB |
| The same: stores' CPU for version 3 | 49 to 50 s | 19 to 21 s |
| The same: `sync_s` of version 3 | 2.05 to 2.68 s | 1.05 to 1.16 s |

A store with room now uses it: with the default budget its peak rose from about 650 to 1,060 MiB. A store without room
still reads each chunk once for every parcel that touches it.

The first attempt allocated the chunk buffer for each read, and a store with a budget of 128 MiB still peaked at 396. With
`MALLOC_ARENA_MAX=1` it peaked at 185, so the allocator was keeping buffers for each thread. They now come from a pool.

### Lagging readers slowed prompt ones by a third

Hosts with the same demand formed one cohort, whichever version they read. A lagging host owned parcels of the new
version while its link carried the old one, and found no owner for its own. Now only hosts that are equally far behind
form a cohort.

| `old-version --link-mbit 375`, `sync_s` of the prompt hosts | Before | After |
|---|---|---|
| Versions 2 and 3, alone | 1.71 to 1.78 s | 1.73 to 1.80 s |
| Version 4, when the others begin to lag | 2.26 to 2.50 s | 2.24 to 2.31 s |
| Versions 5 to 7, beside them | 2.31 to 2.54 s | 1.75 to 1.81 s |
| Models' worth that stores send | 3.1 to 3.8 | 2.0 |

The one version in which a host begins to lag is still slow, since its share has been dealt by then.

### A small model was sent, and only then fetched

One writer's 64 MiB made two extents, which finished together. A model is now cut into about 32 extents, of 2 to 32 MiB.
`one-writer --link-mbit 375` fell from 3.01 to 3.09 s to 2.42 to 2.51 s, for a bound of 1.43 s. The first version stayed
at 3.1 s. What is left is the writer's link: it carries the second copy and, with only two stores, about half the pulls.

### Planning 20,000 different shapes

With 32 writers they make 640,000 boxes, and no two tensors share a plan. A profile had over a quarter of the time in
sorting references to those boxes and following them. Sorting small keys instead took the first version from 2.95 to
4.71 s down to 1.98 to 2.75 s, on loopback. The second takes 0.3 s. Each reader still plans its host's whole demand, and
peaks at 576 MiB.

## Where the rest stand

`sudo python3 bench/scripts/workloads.py target/release/reshard` at `1a9d27e`: four stores, 375 Mbit/s links, `sync_s` from
the second version on. These models are small, so starting and committing weigh more than in the scale model.

| Workload | Bound, s | `sync_s` | Models' worth from stores | Why |
|---|---|---|---|---|
| `late-readers` | 1.43 | 1.70 to 1.83 | 2.0 | The late groups take 1.20 to 1.46 s each. |
| `tiny-tensors` | 1.09 | 1.31 to 1.43 | 1.0 | |
| `many-groups` | 1.43 | 2.72 to 2.98 | 5.5 to 6.0 | Stores' links: five models and the second copies need 2.15 s. |
| `hot-tensors` | 0.72 | 1.76 to 1.93 | 1.8 | One host writes 32 MiB, so its second copies alone take 0.72 s, and it serves pulls too. |
| `overlapping` | 1.35 | 4.63 to 5.10 | 11.0 | Stores' links: eleven models and the second copies need 4.3 s. |

**`overlapping` is the worst gap, and it is open.** Only equal demands relay, so hosts that share 99% of their bytes each
pull everything from the stores. The cure is to split a demand into the part that hosts have in common and the rest, each
with a cohort. Until then, such hosts can ask for the union, or the cluster can have more stores.

`many-groups` took 2.26 to 2.33 s in one run at `e8d7008`, on a busy machine. What made it slower wasn't found.

## Repair and slow readers

They may slow the others by 10%. `disturbed --link-mbit 375` has eight reader hosts:

| Versions | `healthy_sync_s` |
|---|---|
| 2 to 4, undisturbed | 1.69 to 1.84 s |
| 6 to 9, after one store of four is wiped | 1.66 to 1.80 s |
| 10, with one reader host at a tenth of the rate | 1.71 to 1.73 s |

Neither shows. Repair waits up to 2 s for a store to be idle before each extent, so it is slow while versions follow each
other without a pause.

`bench/scripts/repair.py` kills one of `halvard`'s 32 stores for good. In one run, its 64 extents had two copies again 20.9 s
later, of the 60 s allowed. The catalog waits 20 s before it counts a store as lost.

## One-off calls, files and several models

`python bench/scripts/untuned.py` at `1a9d27e`: three nodes on loopback, and one Python client. Each range is that of three
runs' medians.

| Case | Median, ms | Worst, ms |
|---|---|---|
| `get` 4 KiB | 3.6 to 3.8 | 7.3 |
| `get` 256 MiB | 145 to 149 | 175 |
| `get` 1 MiB of narrow columns, out of 256 MiB | 5.7 to 6.4 | 8.4 |
| `get` 4 KiB of an old version | 3.5 to 4.3 | 19 |
| `get` 256 MiB of an old version, which the first call brings back from the disk | 152 | 1,236 |
| `import`, `export` 4 KiB, of which Python's start is 69 to 88 | 80 to 107, 76 to 103 | 115, 103 |
| `import`, `export` 50,000 tensors of 1 KiB | 407 to 457, 241 to 256 | 469, 302 |
| `import`, `export` 512 MiB | 472 to 794, 439 to 563 | 818, 1,376 |
| Publish to read: one model of 128 MiB | 157 to 192 | 206 |
| Each of eight models of 16 MiB, at once | 150 to 161 | 206 |
| A model of 4 KiB alone | 4.7 to 5.4 | 9.2 |
| The same, beside one of 128 MiB | 7.9 to 9.0 | 38 |
| Eight readers open one by one, and each fetches 16 MiB at once | 67 to 69 | 99 |
| All eight fetch a later version | 35 to 42 | 47 |

A reader that has just opened waits 50 ms for others on its host. The reads of one hold reuse their buffers up to 64 MiB,
which wasn't timed by itself; a larger `get` pays for fresh pages twice.

## Budgets

A stager whose demand is over `--stage-memory` refuses with `Full` and names the flag: `reshard bench --quick
--node-arg=--stage-memory=4MiB` fails all 192 reads that way. A store's process takes about 75 MiB more than its budget in
the run above.
