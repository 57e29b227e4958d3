# Delta encoding

## The problem

A training step changes 1 to 3% of bf16 weights, scattered. At 2%, with new values that don't compress, a delta
must stay under 4% of the input. The values alone are 2%, and their positions need at least 0.9% more. The
encoder sees only bytes: a parcel may mix dtypes, or start in the middle of an element.

## What was tried

`cargo run --release -p reshard-plan --example delta`: 1 MiB of 2-byte elements, with random new values. Each cell
has the size, then GB/s of input to encode and to apply. Best of 20 on one core of a busy AMD EPYC VM (load average
14), where `memcpy` ran at 41 GB/s. The data stays in the cache, so cold buffers will be slower.

| Changed | Gaps and values | Bitmap and values | XOR, then zstd level 1 |
|---|---|---|---|
| 0% | 4 bytes, 21.2, 39.3 | 6.25%, 2.0, 26.5 | 0.00%, 4.5, 12.5 |
| 0.1% | 0.33%, 7.3, 36.4 | 6.35%, 2.0, 26.6 | 0.29%, 4.0, 5.9 |
| 1% | 1.58%, 7.7, 28.2 | 7.27%, 1.9, 27.1 | 2.26%, 2.2, 6.2 |
| 2% | **3.03%, 9.5, 26.6** | 8.26%, 2.2, 23.2 | 4.17%, 1.3, 3.2 |
| 3% | 4.52%, 8.8, 24.0 | 9.25%, 2.2, 21.3 | 6.02%, 0.9, 2.2 |
| 10% | 15.12%, 4.9, 14.9 | 16.32%, 2.2, 13.8 | 18.10%, 0.4, 1.2 |
| 30% | 44.94%, 2.1, 6.9 | 36.20%, 1.7, 4.9 | 45.75%, 0.3, 0.6 |
| 50% | 74.97%, 1.0, 3.1 | 56.22%, 1.3, 3.4 | 66.07%, 0.3, 0.9 |
| 100% | 100.00%, 6.9, 38.2 | 106.25%, 1.3, 2.5 | 100.00%, 5.7, 16.3 |

The bitmap encoder is plain code and the gap encoder uses AVX2, so their encoding speeds are no fair contest.

## The choice

Gaps and values. It alone meets the 4%, and it is within 0.2 points of the bound. The bitmap is smaller once over
an eighth of the elements change, which is outside the range that matters, so the library doesn't have it.

- Each 32 KiB block chooses its element width (1, 2, 4 or 8) and alignment from its first 16 changed cache lines.
  That covers mixed dtypes and odd offsets without being told. A block that wouldn't shrink is sent as it is.
- Before encoding, 64 cache lines are sampled. If the estimate is four standard errors over the caller's limit,
  the encoder gives up: 3 µs for a fully changed MiB. A nearer case is encoded until it passes the limit.
- Applying copies a block and patches it while it is in the cache.

Real updates often change only an element's low byte, which the choice of width can use. That was not measured,
since the benchmark's new values are fully random.
