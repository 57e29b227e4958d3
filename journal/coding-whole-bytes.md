# Coding whole bytes on every link

## The problem

The real job's first version took 79 s, where its links need 66 s for the plain bytes. No scheduling gets under that bound. A bf16 weight has about 10.5 bits of entropy, so a third of those bytes is waste.
[The earlier code](coding-on-thin-links.md) removed it only between sites, since it ran at 0.5 to 0.8 GB/s.

## The roofline

The entropy gives about 0.66 of the bytes. A hop with TLS costs both ends 0.9 to 1.6 CPU-s for each GB, so a code that saves a third may take 0.3 for both ends together and cost nothing. One core reads memory at about 10 GB/s.

## The code

Only exponents are coded, in blocks of 64 KiB. A sample of 512 bytes picks the kind of float and ranks 16 exponents. Ranks pass through three rungs of two bits, so every step works on 64 elements at once. `crates/plan/src/floats/rungs.rs` has the bits.

These are medians on one core of a busy Xeon with AVX-512, encoding from memory and decoding in the cache. The example `floats` of the crate `plan` prints them for a file, with the machine's best instruction set. All three instruction sets give the same bytes.

| Bytes | Size | With zstd's four planes | AVX-512: in, out, GB/s | AVX2 | Portable |
|---|---|---|---|---|---|
| SmolLM2-135M-Instruct, bf16 | **0.674** | 0.673 | 8.4, 20 | 5.9, 6.9 | 0.6, 0.8 |
| Normal bf16 | 0.666 | | 8.4, 20 | 4.0, 4.2 | 0.7, 0.9 |
| Normal FP8 (e4m3) | 0.829 | 0.828 | 5.9, 7.9 | 2.5, 2.6 | 0.4, 0.4 |
| Normal f32 | 0.834 | 0.837 | 7.1, 19 | 5.3, 8.4 | 0.7, 1.4 |
| Normal f16 | 0.853 | 0.851 | 5.8, 12 | 3.7, 4.4 | 0.5, 0.7 |

The zstd column is from the earlier entry, for SmolLM2's weights in each type. The two rows of bf16 with AVX2 differ by the machine's noise.

| Choice | Why |
|---|---|
| Ranks within a window of 16 exponents | A table of 256 takes AVX2 sixteen shuffles, and this takes one. Only nine ranks are short anyway. |
| Not the deltas' ladder | It chooses its planes and flags anew for each rung, and makes a pass for each. Weights always have the same shape, so fixed rungs can be fused with the splitting of the elements. It wasn't timed on exponents. |
| Forms for f32 and f16 | Links between sites had that gain, and would have lost it. They are two more constants for one loop. |
| No dtypes | A store has none, and a parcel may hold several. |

**What it lacks:** zstd also shortened zeros, small integers and floats at odd offsets, so [links between sites keep it](bugs/pruned-weights-cross-sites-plain.md) for those. In this code a block of zeros takes 0.625, and a block of which a quarter is zeros among weights stays plain. Extents put their widest elements first, so floats are aligned.

## Where it is coded

The sender codes 320 KiB at a time as it writes, and the connection decodes a block at a time as its caller reads. So coded bytes never leave a core's cache, all buffers stay plain, and every checksum is still that of the plain bytes.
That covers a writer's puts, parcels from stores, owners, keepers and relays, fills, and repair. A payload of which four samples don't shrink goes as before, spliced where it can be.

**The plan was to code once and pass the coded bytes on. That wasn't built,** for these reasons, which are worked out and not measured:

- A writer's extent crosses one link, since its first copy is on its own host. A store sends it to one owner. So most coded forms would be used once.
- An owner needs the plain bytes to pack columns, and each host's parcel is a different one.
- A relay does send one parcel to several twins. It would save 0.12 CPU-s/GB for each, of which it would pay half back by having the cipher read from memory, and would keep 68% more staged bytes.

## When

| Link | Rule |
|---|---|
| A Unix socket or loopback | Never. No link is saved, and a splice costs less. |
| TLS, and AVX-512 at that end | Always. It costs 0.17 CPU-s/GB for both ends. |
| Any other | Up to 256 MB/s for each core of either end, as between sites before |

## What it gains by itself

One host takes a first version of 420 MB from eight writers, over links of 1,500 Mbit/s with TLS. All processes share four cores of a busy machine, and each build ran once.

| | Commit, s | Over the link's 2.24 s for plain bytes | Received, MB | CPU-s of writers, stores, stagers |
|---|---|---|---|---|
| Before | 2.30 | 1.03 | 421 | 0.50, 2.25, 1.23 |
| Coded | **1.55** | **0.69** | 282 | 0.51, 2.03, 0.95 |
| Random bytes, before | 2.32 | 1.04 | 421 | 0.56, 2.47, 1.46 |
| Random bytes, now | 2.29 | 1.02 | 421 | 0.61, 2.59, 1.32 |

`real-slice` with 2 of its 31 tensors, on 12 hosts with links of 100 Mbit/s, has owners and relays too. Its first version went from 10.2 s to 6.7 s, with coded disks as well, which is from 1.82 to 1.19 times the bound for plain bytes.
So the code gives its third there, and the rest of that gap is the schedule's.

With links of 100 Gbit/s the four cores are the limit. These are the CPU-s for 420 MB in memory durability, in the last two versions of two runs each:

| | Writers | Stores | The stager |
|---|---|---|---|
| Before | 0.29 to 0.36 | 0.85 to 0.90 | 0.34 to 0.38 |
| Coded | 0.33 to 0.40 | 0.79 to 0.96 | 0.31 to 0.40 |

So the code is free there, as the roofline said, and no more than that. **A stager's core takes in about 1.25 GB/s here, where 1.7 was the goal.** In its profile, decoding and the sums of cells are 18%, copies by the kernel, by TLS and into the buffer 27%, and the cipher 6%. The rest is flat.

My first run showed no gain at all. The benchmark's bytes are random unless the workload says `changes="steps"`.
