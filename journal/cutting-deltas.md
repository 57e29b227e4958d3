# Cutting deltas for views

## The problem

In `halvard-real` a store has 136 extents of 32 MiB, each with about 320,000 changes. Each goes to 128 column views and 8 block views.
A column view takes 3,900 runs of 66 or 68 bytes from it, with 0.7 changes in a run. So there are 500,000 runs to look up, and 640,000 changes
to encode again. The aim was 4 ms an extent, which is 0.14 s of a store's four cores.

Times are from `cargo run --release -p reshard-plan --example patching`, measured as in [linear-sums.md](linear-sums.md). They include decoding the delta.

## The index

| Option | ms an extent |
|---|---|
| A binary search for each end of each run, view by view (with no LTO) | 91 |
| A bitmap with ranks for the whole extent, view by view | 36 |
| All views in one sweep, with an index of one window of 256 KiB at a time | 11 |
| **The same, with prefix sums left unreduced, the first copy taken out of its loop, and prefetching as cuts are joined** | **7.1** |
| That, with AVX2 | 7.4 |
| That, portable | 10.8 |
| That, with windows of 64 KiB | 9.3 |
| That, with one window for the whole extent | 14.6 |

The wrong guess was that one index would serve any number of cuts cheaply. It has 9 MB, and a column view touches a few lines of it in every row, so
each run waited 70 ns for memory. Hence `Cutter::cut_all`, and stores that remember which stencils an extent is asked for. `Cutter::cut` pays for a whole pass.

**Windows alone miss the aim: 7.1 ms, or 0.24 s of four cores.** Decoding and encoding alone take 1.3 ms. The profile:

| Looking up runs | Indexing windows | Joining cuts | Encoding | Decoding | Cursors |
|---|---|---|---|---|---|
| 44% | 19% | 13% | 11% | 7% | 6% |

A run takes about 80 instructions and 6 ns: two ranks, their checks, a difference of prefix sums, and a copy of four changes with no branch.
Looking up eight runs at once with vector gathers, or sharing a rank between the views on both sides of it, was not tried.

| Other extents, by windows | Changes | Cuts | ms |
|---|---|---|---|
| 0.1% changed | 16,000 | 136 | 3.5 |
| 20% changed | 2,480,000 | 136 | 32 |
| fp32 | 159,000 | 136 | 4.0 |
| fp8 | 602,000 | 136 | 13 |
| One view of whole rows | 318,000 | 1 | 2.4 |
| Views of four columns | 318,000 | 1,068 | 28 |
| Views of one column | 318,000 | 4,272 | 102 |
| Tiny tensors, runs of 16 bytes | 317,000 | 8 | 12 |
| Four axes, runs of 16 bytes | 324,000 | 16 | 15 |

The time follows the runs, even where few have a change.

## The table

On 96 machines, cutting was 1.5 of a store's 2.6 CPU-seconds for each version, while its host had no core to spare. So the cutter now walks the changes
where that is cheaper. Pieces with one loop, and the same stride and count, lie side by side in the same rows. One division gives a change's row and
column, and a table gives the column's piece. Pieces that overlap, as columns and blocks do, go in separate layers of the table.

The sum must not come from the changes as they are dealt out, or a wrong entry in the table would drop a change from both. So a first pass adds up each
*column*, knowing nothing of pieces, and a piece's sum is that of its columns. The same pass counts, and the second must fill each piece's room exactly. The two passes share
only the range of changes and the division, which is tested for exactness. A key is a row's times a column's, so the first pass has one product for each change.

These pairs ran side by side, at a load of about 100 on 32 cores. Such runs differ by up to a factor of two, so only large differences count.

| ms an extent | Windows | With tables |
|---|---|---|
| **The real extent, best of 8 runs** | 7.4 | **3.7** |
| The same, median run | 10.5 | 5.0 |
| 0.1% changed | 4.8 | 0.43 |
| fp32 | 4.5 | 1.7 |
| fp8 | 20 | 8.4 |
| Views of four columns, best of 5 | 29 | 3.1 |
| Tiny tensors | 16 | 3.6 |
| 20% changed, which stays with windows; best of 5 | 34 | 34 |
| Four axes, which stays with windows; best of 5 | 14 | 15 |

The cuts' bytes are the same either way. The roofline is the codec's 1.3 ms. Of the 3.7, dealing out takes about a third, the codec a third, and adding up
and joining most of the rest. Dealing writes 5 MB in 136 streams, so it seemed to wait for memory. That guess was wrong, as these variants showed. They
alternated in one process, and none was kept.

| Dealing out, median ms an extent | |
|---|---|
| **Prefetching 16 changes ahead, into the second cache** | 5.18 |
| No prefetch | 5.43 |
| Into the first cache, 8 or 16 ahead | 5.01, 5.00 |
| Packing steps and columns with vectors first, with either kind of prefetch | 5.01, 5.10 |

Keeping tables from one version to the next was not built: making them has 4,272 columns to fill for 318,000 changes, and doesn't show in the profile.

## For each view, or for each host

A store could cut once for a host's eight readers, and the host could split that. The example's cases "for hosts" and "on a host" time the two
halves with the same kernel. The host's half includes encoding again.

| | At a store | At a reader host | Bytes for an extent |
|---|---|---|---|
| **For each view** | 7.6 ms an extent, so 1.0 CPU-seconds | Nothing | 771,944 |
| For each host | 4.7 ms an extent, so 0.6 CPU-seconds | 14 ns a change, so 1.2 CPU-seconds | 765,972 |

Cutting for hosts saves 0.1 s on a store's four cores, and adds 0.3 s on every reader host's. It saves 1% of the bytes. The reader's check would also rest on a
value from its own host. If each reader decoded all of its host's changes instead, `verify` would have eight times as many to read.

## Bad input

- A stencil's pieces must be boxes of whole lanes, with rising offsets, inside the extent. Together they take at most the extent's length. So one
  stencil costs at most one lookup for each of its lanes, and 8 bytes for each change that it takes. The store bounds the total of a request.
- A cut can name only lanes of its stencil, and the list's decoder bounds its memory by the cut's length. The reader checks all of it before it writes.
- The fuzz targets `stencil` and `cut` ran for two minutes each, with 21 million inputs in all, and found nothing.
