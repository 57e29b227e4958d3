# Where the cut happens

## The problem

A host stages the union of its readers' views. If the bytes stay in the writer's order, stores send them as they are,
and each reader picks out its own in `apply`. In `columns` that is 64 bytes of every 512, and the readers took 12 of a
version's 32 CPU-seconds. The other way is to cut once, at the store, and relay the bytes reader by reader.

## What was measured

Commit `cf17b43` has both. With `RESHARD_CUT_AT_SOURCE=1`, a host's views stay apart in its demand. The figures are
medians from the second version on, in three alternating runs on an idle 32-core AMD EPYC VM, over loopback.

| Workload | Cut | Sync, s | Pause, s | Readers' CPU-s | Stores' CPU-s |
|---|---|---|---|---|---|
| `columns`, 64 B runs | In `apply` | 1.16, 1.22, 1.19 | 0.45, 0.48, 0.43 | 12.4, 12.4, 11.9 | 1.9, 2.2, 1.9 |
| | **At the store** | 1.05, 1.10, 1.09 | 0.28, 0.30, 0.27 | 7.5, 7.4, 7.4 | 2.2, 1.9, 2.2 |
| `bulk` in memory, 512 B runs | **In `apply`** | 0.375, 0.399, 0.400 | 0.085, 0.089, 0.088 | 1.0, 1.0, 1.0 | 3.6, 4.4, 4.0 |
| | At the store | 0.432, 0.450, 0.423 | 0.067, 0.075, 0.067 | 0.7, 0.8, 0.7 | 5.7, 5.6, 5.4 |

At first `bulk` took 0.57 s with the cut at the store, and its stores 8.2 CPU-seconds. They packed each parcel into a
new vector and copied it to the socket. They now reuse those buffers and splice from them.

The hope that `apply` becomes a few contiguous copies doesn't hold. A parcel comes from one writer, so its part for one
reader still goes to many arrays, a few rows each. Only the reading side becomes sequential.

## The choice

Neither wins everywhere. `Demand::of_host` keeps views apart only if they are disjoint columns of at most 64 elements.
Wider ones, as in real models, are staged in the writer's order. The limit lies between the two widths that were
measured, 32 and 256 elements, and wasn't tuned.

It has a price. Hosts that want the same elements in different narrow columns are no longer one cohort, and stores send
to each cohort. `many-groups --link-mbit 375` went from 2.7 to 3.5 s, and its stores sent 547 MB in place of 386 MB (one
run each, on a busy machine).
