# The copy kernel

## The problem

Applying a version is the reader's only pause. In `columns.json` a reader takes 64 bytes from each of 512,000
places in a 262 MB staging buffer, and writes them to 2,000 arrays. In staging order, each write lands in another
array's page. In array order, each read lands in another extent's page. Both sides are cold.

## What was tried

Each run width up to 256 bytes has a loop of its own in all of these. They differ in the tile (arrays × places),
in prefetching a few arrays or rows ahead, and in non-temporal ("streamed") stores.

Median ms for one copy, with 32 threads copying at once, eight to a staging buffer, on 4 KiB pages. The machine
is a 32-core AMD EPYC VM, and was busy (load average 11). The variants ran in turn in one process.

| Variant | 64 B runs, 33 MB | 8 B runs, 4 MB | 224 B runs, 23 MB | 512 B runs, 52 MB | 512 KiB runs, 52 MB |
|---|---|---|---|---|---|
| Staging order | 18.0 | 5.6 | 12.7 | 26.7 | 20.0 |
| Array order | 17.3 | 6.2 | 12.5 | 26.5 | 20.2 |
| Tile 64 × 16 | 16.7 | 4.7 | 13.0 | 26.3 | 19.5 |
| Tile all × 32 | 19.1 | 6.7 | 13.9 | 27.3 | 19.2 |
| Tile all × 16, prefetch the source | 17.8 | 5.7 | 12.1 | 26.1 | 19.9 |
| Tile all × 16, prefetch both sides | 16.7 | 5.2 | 11.8 | 26.0 | 20.6 |
| Tile all × 16, streamed | 16.2 | not streamed | 16.0 | 30.8 | 13.6 |
| **Tile all × 16, streamed, prefetch the source** | **12.2** | not streamed | **9.6** | **20.1** | **13.4** |

The guess was that tiling would matter most. On one thread it does help: 12.2 ms in staging order and 8.5 ms
tiled, for 64 B runs. With every core copying it gains 7%, since memory is then the limit. Prefetching alone does
little, and streaming alone makes mid-sized runs slower. Only together do they gain a quarter to a third.

## The choice

Tiles of 256 × 16. A copy of 1 MiB or more is streamed, with prefetching, if it writes whole cache lines: its
runs are at least 4 KiB, or are aligned to 16 bytes and adjoin in the target. Packing a parcel is never streamed,
since the checksum and the socket read it next. Streaming uses 16-byte stores, which every x86-64 processor has.
Wider ones were not tried, and other processors use plain stores. Casts choose AVX2 at run time.

`cargo run --release -p reshard-plan --example copy THREADS` gave these, in GB/s written by each thread. The
load average was over 100, so compare only within a column, and roughly.

| Copy | 1 thread | 32 threads |
|---|---|---|
| `memcpy` of 100 MiB | 8.9 | 3.4 |
| Apply, 8 B runs (`halvard-small`) | 1.6 | 1.2 |
| Apply, 64 B runs (`columns`) | 4.7 | 3.0 |
| Apply, 224 B runs (`llama70b`) | 4.3 | 1.9 |
| Apply, 512 B runs (`bulk`) | 3.5 | 3.0 |
| Apply, 512 KiB runs | 7.9 | 6.1 |
| Snapshot, 512 KiB runs | 12.9 | 6.2 |
| Snapshot, f32 to bf16 | 6.5 | 2.4 |

With 8 B runs a reader uses an eighth of each cache line that it loads, so it reads eight times what it writes.

## Threads for a large view

One thread took 3.18 s for a view of 17.5 GB, while the host's other cores were idle. Now a view gets a thread for each
128 MiB, up to four. The threads take batches from one list, and a batch that is a large share of the view is first cut
along its outermost loop that is long enough, so runs stay whole. The limits of four and 128 MiB were not tuned, and no
other split was built.

One thread and up to four were timed alternately, three times each, on an otherwise idle 32-core AMD EPYC VM. The first row
is the longest pause in `bench/scripts/full-views.json`; one of its one-thread runs passed the 260 s allowed, and gave no
figure. The others are medians from `--example copy READERS [TENSORS]`.

| Readers at once | Each one's view | One thread | Up to four |
|---|---|---|---|
| 3 | 17.5 GB | 2.88, 3.24 s | 1.99, 2.05, 2.03 s |
| 1 | 2.2 GB | 273, 259, 269 ms | 188, 101, 137 ms |
| 8 | 2.2 GB | 650, 870, 621 ms | 487, 438, 477 ms |
| 8 | 560 MB | 203, 221, 201 ms | 130, 120, 124 ms |
| 32 | 560 MB | 490, 441, 445 ms | 453, 422, 446 ms |
| 1 | 33 MB, always one thread | 3.07, 2.66, 4.33 ms | 4.11, 2.70, 2.99 ms |
| 32 | 33 MB, always one thread | 17.2, 16.9, 18.4 ms | 18.0, 17.5, 17.3 ms |
| 32 | 4 MB, always one thread | 3.05, 2.78, 2.89 ms | 2.93, 3.10, 3.21 ms |

Four threads gain far less than four times. Several readers of large views wrote 26 to 43 GB/s together, with 12 threads or
128, so memory is probably the limit. With 32 readers, 128 threads on 32 cores take no longer than 32 did. The whole set
of runs used about a fifth more processor time. A writer's snapshot still takes one thread.

## Casts and NaNs

The aim was torch's bits for every input. For NaNs there is no such thing. In torch 2.13 on x86-64, an f32 NaN
becomes bf16 `0xffff` in a contiguous tensor and `0x7fc0` in a strided one, and an f16 NaN becomes another f32 in
the last few elements of a tensor than in the rest. We follow the strided loop.

All six casts were compared with torch, on every 16-bit input and 16.8 million random f32 inputs. Nothing differed
from its strided results, and only NaNs from its contiguous ones.
