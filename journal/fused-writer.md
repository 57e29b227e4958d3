# The writer's fused loop

## The problem

On 96 machines the slowest compare was 2.7 s of a 4.1 s sync, [with all cores full](where-the-time-goes.md). The writer took each section of 64 KiB through the second-level cache six times: it copied, searched, patched, compared, checksummed and summed.

Figures are CPU-s for each GB of bf16 with 2% changed, for one thread and with link-time optimisation. They are from an Emerald Rapids VM at a load of 30 to 140 on 32 threads, so the other thread of the core was nearly always busy, as on a trainer's host.
Its speed drifts by a third. Old and new ran side by side or in turn, so compare only within a row.

| Roofline | CPU-s/GB |
|---|---|
| Reading both states | 0.15 to 0.20 |
| A probe that also lists the changes and takes one CRC and the sum, but neither encodes nor proves | 0.21 to 0.26 |
| Encoding a list, and decoding it again | 0.05 |

## The design

One loop takes a *tile* of 4 KiB. It reads each line of the arrays once, keeps a copy, compares it, folds both states' CRCs, and adds it to the sum. The tile's changes are then listed and added to the snapshot while both states are in the first-level cache.
A section that turns out dense is rolled back from its list, and goes the old way from its two states. Whole copies use the same loop, and are written past the cache.

**The proof is still exact.** The snapshot gets the listed steps, and is then compared with the copy by code that shares nothing with the search. The list's code must decode to exactly that list. Together these say what decoding into the snapshot said.
If either fails, the extent goes whole, with the right bytes. The old checksums are now read from the old bytes, where they were derived.

A cheaper proof was at hand: write the snapshot from the loop, and let the old checksum show a missed lane. That saves about 0.02. But the snapshot would be wrong after such a fault, so that the extent couldn't even go whole.

## What each change gained

| Step | Before | After | Why |
|---|---|---|---|
| Tiles, with a copy before the loop, the reader's table of keys, and the old CRC derived | 0.41 | 0.39 to 0.40 | Almost nothing: see below. |
| The copy inside the loop, one key for each vector, and the old CRC folded too | 0.43 | 0.34 | These three weren't timed apart. In the profile the copy had been 0.05, and deriving the CRC 0.02. |
| The snapshot is asked for between the listing's loops, and not in the scan | 0.356, 0.376 | 0.335, 0.350 | Memory then works while the core lists. |
| The sum by bytes with VNNI: 8 instructions for a line, not 16 | 0.335 | 0.29 to 0.31 | This also has the row above, so it gains about 0.02 by itself. |

**My wrong guess was that memory binds.** With all data in the cache the first version still took 0.27. Two threads share a core's vector ports and its first-level cache, so the 12 KiB of keys for each tile kept leaving it, and so did the 32 KiB that derive a CRC.
The sum now multiplies every place of a vector by the same key, and corrects the places once in 16 KiB.

## All together

| Two runs each | Before | After |
|---|---|---|
| **2%** | 0.36, 0.39 | **0.25, 0.25** |
| 0.02% | 0.30, 0.28 | 0.22, 0.21 |
| 10% | 0.52, 0.49 | 0.43, 0.44 |
| 30% | 0.53, 0.64 | 0.46, 0.55 |
| 2% of the rows, each wholly | 0.30, 0.31 | 0.27, 0.27 |
| A whole copy | 0.26, 0.24 | 0.16, 0.17 |
| f32 | 0.32, 0.39 | 0.25, 0.24 |
| FP8 | 0.52, 0.45 | 0.34, 0.39 |
| Tensors of 1 KiB | 0.52, 0.43 | 0.40, 0.43 |
| Tensors of 272 KiB, as in the real job | 0.39, 0.35 | 0.27, 0.32 |
| Cast from f32 | 0.59, 0.55 | 0.39, 0.42 |
| Transposed | 1.28, 1.36 | 0.58, 0.55 |
| AVX2 | 0.49, 0.38 | 0.32, 0.32 |
| AVX2 at 10% | 0.70, 0.90 | 0.84, 0.66 |
| AVX2 that multiplies only 128 bits without carries, against the old code with 256 | 0.40, 0.42 | 0.35, 0.51 |

So the pass takes about 0.68 of its time, and is within a quarter of the probe. **The goal of 0.6 is missed.** The last two rows are within the drift.

Transposed arrays were the worst gap. They are now packed 512 KiB at a time, so that whole cache lines are used, and in squares of 16 bytes that are transposed in registers. Readers' transposed copies share that kernel.
A cast uses AVX-512, and asks for later memory as it goes.

A tensor that is redrawn inside a sparse extent takes 1.08 times its bytes. With a quarter of an extent redrawn the pass fell from 0.62 to 0.47, by working out the digits in 32 bits. That is still about 1.2 for each GB of such a tensor, where a copy takes 0.17.
Only a plain form of section would end that, and it would be a new stored format. An unchanged tensor costs the scan and no bytes.

## In a sync

`real-ranks`, cut to 0.84 GB, ran once each way with TLS on three cores of the same busy machine, in builds without link-time optimisation. No byte was wrong. The newer build has other work too, so only the writers' figure is this loop's.

| CPU-s for each GB | Before | After |
|---|---|---|
| Writers | 0.47 | 0.38 |
| Stores, which also cut here | 0.59 | 0.52 |

**The stores now cost a trainer's host more than its writers do.** In a profile of 0.51 they spent about 0.13 on cutting, 0.09 on checking deltas, 0.11 in the kernel and 0.04 on copying. The rest was flat.
The check is the next kernel to fuse, since it writes out each list before it sums that. Wall times on that machine told nothing.

## What failed, or wasn't built

| Tried | Result |
|---|---|
| Asking for memory 4, 16 or 32 KiB ahead, and not 8 | 0.399, 0.398 and 0.404, against 0.396 |
| Also asking for the first-level cache, 256 to 1,024 bytes ahead | 0.395 to 0.399 |
| Asking only for the first-level cache | 0.413 |
| Asking for the next section inside the list's codec | 0.327 against 0.335, and 0.344 against 0.350. It would tie the codec to its caller's memory. |
| Encoding and proving after `publish` has returned | Not built. It would take 0.05 from the block, but write and read every list once more. Where the cores are full, the sync waits for the total. |

One helper that wasn't marked for inlining put a call inside the loop in builds without link-time optimisation. That spilled every vector, and made the pass slower than the old one.
