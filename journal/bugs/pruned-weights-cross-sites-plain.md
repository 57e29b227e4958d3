# Pruned weights crossed between sites in twice the bytes

## Found by

An independent tester of coded links (a model).

## How it showed

A host at a far site read 32 MiB of each kind. These are the bytes on its link, over the plain ones.

| Bytes | Release 0.6 | The vector code alone | Now |
|---|---|---|---|
| Normal bf16 | 0.673 | 0.674 | 0.673 |
| The same, with half of it zeroed at random | 0.473 | **1.005** | 0.476 |
| Zeros | 0.001 | **0.628** | 0.002 |
| Integers under 50,000, in 64 bits | 0.308 | **0.812** | 0.309 |
| Random | 1.003 | 1.005 | 1.003 |

## Cause

The [vector code](../coding-whole-bytes.md) had replaced [zstd's planes](../coding-on-thin-links.md). It keeps every mantissa, and ranks only exponents that are near each other.

## Fix

Between sites, each block is coded as before, and the entropy of 4 KiB of it then says whether planes would save another sixteenth. Only then does zstd run, and the shorter body goes. So dense floats keep the quick code.
Planes are always held to the allowance of 256 MB/s for each core. Disks and links within a site never had them, and don't get them.

## Test

`the_tight_code_shortens_other_bytes_and_leaves_weights_and_noise_to_the_quick_one` in `crates/plan/src/floats/tests.rs`, and `bytes_are_coded_if_that_shortens_them_and_both_sides_have_the_cores` in `crates/source/src/crossing.rs`.

## Cost

On a busy machine and in a build for tests, planes took about 3 CPU-s/GB, and dense bf16 was coded at 1.7 GB/s in place of 2.2.
