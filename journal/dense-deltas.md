# Dense deltas: masks or bit planes

## The problem

A real run starts with 13% of its weights changed, and some steps change half. Lists cost by the change: on the real job at 10%, cutting took
about 300 CPU-seconds and readers 456. Past a quarter there was no delta at all, and a sync took 75 s.

A probe had shown that plain masks cost by the lane. But they take 8.3% of the bytes at 10% changed, where lists take 4.7% and the entropy is 4.3%. A reader
host's link needs 6.3 s for the one and 3.6 s for the other, so the form had to be as short as lists as well.

## How it was measured

`bench/scripts/race_deltas.py` trains SmolLM2-135M with Adam. Step 16 at rates of 1e-4, 4e-4 and 1e-3 changed 10.7%, 28.5% and 46.7% of 269 MB. The examples
`changes` and `patching` of `reshard-plan` time the kernels, in one thread's processor time, the best of several runs.

The machine had Emerald Rapids processors, no cycle counter, and a load of 80 to 110 on 32 virtual cores. A plain read ran at 8 GB/s. Variants ran
at the same time, and differences of under a fifth mean little.

## The race

All but the last two share everything except the code of a layer. Only the first is kept. The lists are the last release's, with its limit lifted.

| On real steps of 11%, 28% and 47% | Share of the bytes, % | The writer's pass, s/GB | Patch, s/GB |
|---|---|---|---|
| **Masks with ladders** | **4.7, 10.4, 16.0** | **0.54, 0.49, 0.50** | **0.23, 0.23, 0.25** |
| Plain masks: two bits for a change, and a byte for a large one | 8.6, 13.7, 21.1 | 0.43, 0.43, 0.48 | 0.20, 0.20, 0.23 |
| Plain masks, with a ladder for the digits alone | 8.1, 11.6, 16.3 | 0.45, 0.44, 0.50 | 0.21, 0.20, 0.24 |
| Bit planes: as many for each 64 lanes as the largest step needs | 20.4, 30.1, 36.7 | 0.66, 0.58, 0.58 | 0.29, 0.24, 0.29 |
| Bit planes: all eight, each with a ladder | 5.2, 11.2, 17.1 | 1.14, 1.01, 1.01 | 0.45, 0.48, 0.43 |
| Lists | 4.8, 10.7, 16.4 | 0.72, 1.21, 2.03 | 0.23, 0.44, 0.54 |
| XOR, then zstd level 1; it only encodes, with no proof or checksums | 10.2, 20.7, 28.3 | 3.9, 5.8, 5.9 | 1.8, 2.7, 2.3 |
| Reading both states, and writing one | | 0.20 to 0.23 | |

Planes lose because one large step in 64 lanes widens them all, or else because each of eight planes says again where the changes are.

The real job's shapes, with the benchmark's steps. An extent is cut for 136 stencils, and the reader has 1.1 GB in narrow columns.

| At 10%, 30% and 60% | Share of the bytes, % | Cut an extent, ms | Verify, ms | Sum and patch, ms |
|---|---|---|---|---|
| **Masks with ladders** | **4.5, 9.9, 14.7** | **14 to 20, 25, 33** | **120, 155, 170** | **350, 400, 380** |
| The same with AVX2, before the last two changes below | | 30, 50, 61 | 338, 426, 414 | 477, 625, 617 |
| The same, portable | | 98, 154, 162 | 999, 1,487, 1,674 | 1,218, 1,482, 1,636 |
| Plain masks | 8.3, 12.3, 18.2 | 15, 20, 27 | 102, 121, 150 | 317, 335, 374 |
| Bit planes for each 64 lanes | 22, 31, 37 | 23, 31, 39 | 214, 250, 256 | 443, 445, 469 |
| Bit planes with ladders | 5.2, 11.2, 16.9 | 41, 46, 60 | 423, 415, 521 | 603, 732, 726 |
| Lists | 4.7, 10.8, 16.6 | 45, 119, 193 | 251, 707, 1,278 | 633, 1,322, 2,420 |
| The entropy, and a plain read | 4.3, 9.6, 14.2 | | | 135 |

At 10% that makes about 70 CPU-seconds of cutting for the real job, and 240 for its readers, on cores like these. That is arithmetic, and not a run.

## The code

`changes/ladder.rs` and `changes/layer.rs` describe it.

| Choice | Instead of | Why |
|---|---|---|
| A *ladder*: low bits as planes, a flag for the bytes that have more, and the same again for those | A Huffman table, or Rice codes | Each rung is a test, a compress or an expand of 64 bytes. Nothing is parsed bit by bit, and no table travels. |
| Sparse flags go through the same ladder, as bytes ranked by their ones | Plain masks | It is the whole difference at 10%, and also shortens the flag for a large step. |
| Signed digits of a byte, in layers | An escape inside the stream | Sums and patches are linear, so a step may be split between layers and a list, and each part is handled alone. A change of sign goes in the list. |
| Layers for redrawn lanes, at 17 bits | Plain new bytes | A cut's sum must come from the steps, with no base. |
| Marks and packed digits in memory, with a rank for each 64 lanes | A byte for every lane | A run is cut by two shifts and a copy, on any processor, and frozen stretches are skipped by two ranks. |
| The cutter picks one form for the whole extent | Keeping each section's form | A narrow cut would alternate between a list and a layer every few rows, and pay for both. |
| Masks from one lane in 24, and cuts as layers from one in 28 | | At 3.5% the two forms took the same bytes, and about the same time to cut and to patch. Lists were a third quicker to write. |

A layer's sum multiplies 64 digits by their keys in four limbs of 16 bits. The cutter takes it from the uncut layer, by the stencil's tiles, and the reader
from the cut. A merge of several deltas is summed from the unmerged ones.

| Change, in order | Gain by itself |
|---|---|
| The writer copies each section before it compares, so that a racing write can't make it panic | A loss: 0.42 to 0.49 s/GB at 2% |
| It fetches the next section while it compares and proves this one, and skips the search after a dense section | 0.49 to 0.44 at 2%, and 0.60 to 0.52 at 10% |
| Multiplying with VNNI | Verify from 128 to 123 ms at 10%, and from 158 to 130 at 60% |
| Sixteen neighbouring stencils go through the extent side by side | 17 to 15 ms at 10%, and 47 to 33 at 60% |
| AVX2 looks ranks up with shuffles, and no longer expands bytes that it has just stored | Verify from 306 to 242 ms at 10%, and sum and patch from 493 to 427 |

## When an extent goes whole

`real-slice` with 8 tensors, on loopback with TLS, alternating with the last release. The load was 120 to 140, so the processor times say more than the syncs.
The limit for a delta was then three quarters of its extent.

| Changed | Received, before and after | Sync, s | CPU-s of all processes |
|---|---|---|---|
| 10%, steps | 4.7%, 4.5% | 1.6, 0.9 | 4.4, 2.3 |
| 30%, steps | 100%, 10% | 2.0, 1.3 | 5.7, 3.2 |
| 60%, steps | 100%, 15% | 2.7, 1.6 | 5.4, 4.1 |
| All, steps | 100%, 14% | 1.3, 0.5 | 5.7, 4.6 |
| 30%, redrawn bits | 100%, 45% | 2.0, 1.7 | 5.6, 9.6 |
| 45%, redrawn bits | 100%, 62% | 1.5, 1.8 | 5.9, 11.3 |
| 60%, redrawn bits | 100%, 102% | 1.9, 1.6 | 5.5, 5.8 |
| All, redrawn bits | 100%, 102% | 1.4, 1.5 | 5.4, 5.1 |

Three layers cost nearly twice what copying does, and at 62% of the bytes they were slower. So the limit is now a half, which sends that row whole. At 30% redrawn,
a delta still trades processor time for bytes, whatever the link. Choosing by the link's measured speed was not built: the writer knows only its own link, and
the readers' is the one that counts.

## Wrong guesses

- **That a form with a cost by the lane must be longer than lists at 10%.** It is a little shorter, since lists spend a whole bit on whether a step is large.
- **That prefetching a section ahead doesn't help**, as [it hadn't](delta-encoding.md#wrong-guesses). With more arithmetic between the reads, it does, but [only for dense sections](sparse-deadline.md#the-writers-pass).
- **That the compiler would make good portable code of the sums.** On x86 without AVX2 they are eight times slower, and layers lose to lists at 10%. No ARM processor was measured.

## What is left

- A reader still decodes a cut twice, for about 35 ms each of its 470. Keeping the decoded layers would take 11% of the view at 10% changed, and 36% at 60%. Verifying
  only after the patch would write an unchecked cut. The first decoding runs while the link is busy, and is not in the pause.
- Sum and patch take 2.6 times a plain read. The sum waits for memory and the patch then works in the cache, and the two don't overlap.
- A run of 34 lanes pays for 64, and summing is nearly half of a cut. Runs of 4 lanes take 56 ms an extent at 10%, where lists take 31.
