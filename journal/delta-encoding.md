# Delta encoding

## The problem

An optimiser's step changes about 2% of bf16 weights, and nine in ten of those by ±1 in their bit pattern. The first
code ignored the dtype and sent gaps and new values, which cost 2 to 3 bytes a change. Storing and cutting changes
asks for more:

- At most 1.3 bytes a change. The real step below has an entropy of 1.14: 0.905 in its gaps and 0.235 in its steps.
- No tables. A store cuts a delta for each view, into lists of about 2,600 changes on the real job and under 100 on the scaled ones.
- True differences, with no wrap-around, since the readers' sums are linear in them. A 4-byte lane's takes 33 bits.
- A trainer host with 4 cores has a second to take 4.4 GB, with 44 million changes, through comparing, encoding and proving.

## How it was measured

`python bench/scripts/race_deltas.py FOLDER` trains SmolLM2-135M with Adam at 1e-5, and races the codes on step 16, which
changed 1.75% of 269 MB. `cargo run --release -p reshard-plan --example changes steps bf16 0.02` does so on made-up steps.

Times are one thread's processor time on an AMD EPYC VM (Zen 5) with no cycle counter, at a load of 30 to 60 on 32 cores.
Each is the sum over the extents of the best of 7. The states are not in the cache; lists are, as they are in use. The same
program varied by up to a half between runs, so only differences within one run, or large ones, mean anything.

## The race

| On the real step, in one run | Bytes a change | Encode, s/GB | Patch, s/GB |
|---|---|---|---|
| ModelExpress 0.7.0, in pieces of 2 MiB | 2.571 | 0.736 | 0.497 |
| XOR, then zstd level 1, in Rust, in pieces that stay in the cache | 2.491 | 0.691 | 0.371 |
| **Split Rice streams** | **1.227** | **0.096** | **0.100** |
| Only reading both states | | 0.083 | |

That is just under half their size, at 7 times their speed to encode and 3.7 to 5 times to patch. ModelExpress's own
functions encode; its patch is zstd and NumPy's XOR, without its checksum. Step 8 changed 2.09%, and took 1.199 bytes against 2.488.

The real rival is gaps and steps as two byte streams, each through zstd with settings that leave little but its Huffman coder.

| Changes in a list | Rice: bytes | ns to encode, decode | Two zstd streams: bytes | ns to encode, decode |
|---|---|---|---|---|
| 80 | 1.236 | 2.4, 1.2 | 1.920 | 62, 11 |
| 2,600 | 1.217 | 1.5, 1.0 | 1.277 | 11, 6.2 |
| 100,000 | 1.215 | 1.3, 0.9 | 1.220 | 5.7, 3.9 |

zstd would meet 1.3 at 2,600 changes, but builds two tables for each list. Part of its time is the plain loop that makes and
reads its byte streams, which was not vectorised. It wins on long lists of the made-up mix (1.219 against 1.234), and on whole rows.

| Made-up input | Bytes a change | Two zstd streams, lists of 2,600 | XOR with zstd | The writer's pass, s/GB |
|---|---|---|---|---|
| bf16, the benchmark's `steps`, 2% | 1.244 | 1.276 | 2.578 | 0.15 |
| The same, 0.1% | 2.008 | 2.415 | 3.454 | 0.12 |
| The same, 20% | 0.809 | not run | 1.651 | 0.55 |
| The same steps in 2% of rows of 4,096 | 0.499 | 0.355 | 0.648 | 0.17 |
| fp32, steps, 2% | 1.253 | 1.276 | 2.524 | 0.13 |
| fp8, steps, 2% | 1.240 | not run | 2.344 | 0.19 |
| bf16, redrawn, 2% | 3.194 | 3.945 | 4.194 | 0.19 |
| fp32, redrawn, 2% | 5.203 | 6.153 | 6.674 | 0.20 |
| fp8, redrawn, 2% | 2.180 | not run | 2.928 | 0.34 |
| bf16, all redrawn | no delta | | 2.000 | 0.090, against 0.085 without the sample |

The first code is smaller on redrawn bf16, at 3.03: a true difference has a sign, and each pays a bit for being large. No optimiser
makes such steps, so that got no mode of its own. A bitmap with values took 8.3 bytes a change at 2%, and was dropped long ago.

## The code

`crates/plan/src/changes/block.rs` describes it. The options in this table were costed on paper for the `steps` mix, and not built.

| Choice | Instead of | Why |
|---|---|---|
| Rice-coded gaps, 7.1 bits | Elias-Fano, 7.6 | Elias-Fano needs no running sum, but vectors make that cheap. |
| A sign, a mark for "not ±1", and exponential Golomb for those: 2.6 bits | A Huffman table, at best 2.2 | No table, and only one change in seven takes the scalar path. |
| Parameters for each 128 changes, 0.12 bits with the padding | Parameters for each list | The mean gap gives the shift with no search, and bounds the unary bits, so gaps need no escape. Whole rows take 0.5 bytes, where one shift would take 1.2. |
| Low bits as planes | Packed fields | A plane is one test of a vector's bytes, on AVX2 too. Signs and marks use the same two operations. |
| A list for each 64 KiB | One for each chunk | The writer proves a section while it is in the cache. It costs 0.01 bytes a change at 2%, and 0.2 at 0.1% (both measured). |

## The writer's pass

For each section it finds the changes, encodes them, decodes that into the snapshot, compares the snapshot with the arrays,
and checksums it. A failed proof, like a dense extent, ends in a whole copy. The checksums are always of the snapshot, so an
array that is written during the call can't part them from the bytes that are sent.

The roofline is two streams from memory and the dirtied lines: 0.06 to 0.10 s/GB for one core. The pass takes 0.15. Four processes
with 1.08 GB each, at once, took 0.144 to 0.180 s/GB, so **4.4 GB needs about 0.2 s of each of 4 such cores**. A host with less memory
bandwidth will be slower: it must move about 2.5 bytes for each byte of weights.

| Change, in order | The pass, s/GB | Lists of 2,600, ns to encode and decode |
|---|---|---|
| First version, portable (made-up steps) | 0.71 | 7.7, 6.6 |
| AVX2 | 0.67 | 5.7, 5.1 |
| AVX-512 | 0.59; 0.50 on the real step | 4.0, 2.7 |
| No calls left in the loops; fetching a section ahead | 0.37, at a load of 107 | 2.2, 1.3 |
| Short blocks padded, not masked; each extent's best time taken from here on | 0.23 | 1.5, 1.0 |
| Thin link-time optimisation, as releases have; fetching only a page ahead | 0.15 | 1.5, 1.0 |
| The final code with AVX2 | 0.16 | 1.8, 1.3 |
| The final code, portable | 0.19 | 2.9, 2.3 |

All levels ran on the same processor, and used its best checksum instructions.

| Arrays, s/GB | Whole copy, then checksums | The pass, copying | The pass, comparing |
|---|---|---|---|
| Tensors of 272 KiB, compared where they are | 0.080 | 0.081 | 0.173 |
| Tensors of 1 KiB | 0.145 | 0.147 | 0.316 |
| Cast from fp32 | 0.171 | 0.165 | 0.287 |
| Cast from fp32, tensors of 1 KiB | 0.213 | 0.196 | 0.328 |
| Transposed | 0.565 | 0.564 | 0.796 |

## Wrong guesses

- **That the instructions would be the gain.** AVX-512 first gained a sixth. Without link-time optimisation, `copy_from_slice` of two
  bytes and `zip` stayed calls inside functions with `target_feature`, once for each change. Indexing arrays gained far more.
- **That fetching the next section would hide the arithmetic.** Prefetches were spread over all the phases. With the variants
  alternating from extent to extent in one process, the medians were as below. It was removed.

  | Prefetch, s/GB | None | A section ahead | A page ahead | Both |
  |---|---|---|---|---|
  | AVX-512 | 0.165 | 0.184 | 0.165 | 0.173 |
  | AVX2 | 0.206 | 0.208 | 0.190 | 0.180 |

  "Both" spread its far prefetches over the later phases only.
- **That a whole copy must write past the cache.** Checksumming the array and streaming it gained 0 to 7%, but the sums would not be of the
  snapshot. Going through a buffer to mend that lost 20 to 35%.
- **That the strided copy could pack everything.** Setting it up for each 1 KiB tensor made a cast 45% slower than a whole copy. Arrays with no
  gaps now skip it.

## What is left

The pass is at about twice its roofline, because the memory waits while the checksum, the proof and the code run. Encoding a list takes
1.5 ns, not 1: the scatter of unary bits and the large magnitudes are scalar. Redrawn lanes are all large, and take about three times as long.
