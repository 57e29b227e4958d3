# Linear sums, and patching in place

## The problem

A reader's own arrays are the base of the next delta. The caller may have overwritten them, and a store may have cut the
delta wrongly. Either mistake would stay in the arrays for ever. The extents' CRCs don't help, since a reader has 34
columns of an extent's 4,272. The check must be linear, so that a store can say what a delta does to a box without
reading the base. It must also run at memory's speed: eight readers of 1.1 GB share four cores, and may pause for 0.6 s.

## The key

| Sum | For | Against |
|---|---|---|
| Σ element × hash(offset) mod 2^64 | No structure to exploit. | A hash for each element, or a table four times the extent. |
| Σ element × g^offset mod 2^64 | One table serves every box of a shape. Plain wrapping arithmetic. | **It always misses some ordinary mistakes.** |
| **Σ byte × 256^offset mod a prime** | The same table. Eight adjacent bytes are one word with one key, whatever the dtype. | A reduction for each 4 KiB. |

The second was the plan, and was dropped on paper, so the first two were never timed. Modulo 2^64, factors of two add up
until nothing is left. Swap an fp32 tensor of 2^20 ones with its neighbour of zeros: 1.0 has 23 low zero bits, the sum of
2^20 powers has 20, and g^distance − 1 has at least 24. That makes 67, so the sum is the same for every odd g.

The third is the extent, read as one long integer with the other views' bytes as zeros, modulo 0x4f1bbcdcbfa53e57. That is
the first safe prime from 2^63 divided by the golden ratio on. It is far from a power of two on purpose: modulo 2^61 − 1, bytes
that are 61 apart would have equal keys. A step is the true difference of two lanes, so it adds step × 256^offset exactly.

## What it catches

Always:

- Any change within 7 adjacent bytes, so any overwritten element of up to 4 bytes, and any one flipped bit.
- Any change of two elements of 1 or 2 bytes. Euclid's algorithm, run for each distance from 8 bytes to 32 MiB, found that the
  smallest pair of steps that cancel needs one of 265,841, at a distance of 2,503,384. Closer ones were tried one by one.
- Any swap of two unequal elements of up to 4 bytes, since no two offsets share a key.
- One change of a cut that is lost, doubled or moved.

Everything else is missed if the error, as an integer, is a multiple of the prime. For data that doesn't know the prime, that is
one chance in 5.7 × 10^18 for each wrong piece. It covers swapped or shifted rows and tensors, 8-byte elements, and a cut for
another stencil. The prime is public, so the sum is no defence against someone who chooses the bytes.

Two things needed more than the sum.

- **A whole hop that is missing, doubled, or another extent's.** Each cut agrees with its own value, and most extents have the same
  stencils. So the store adds (digest after − digest before) to each cut's value, and the reader expects the total to be
  (target's digest − base's). It costs no byte, except 8 for a cut that is empty.
- **A wrong rank at the store.** The value is a difference of prefix sums over the uncut delta, but it is looked up by the same ranks
  as the changes. So each rank is checked against the changes on both sides of it. That cost less than the noise.

The first sum of a piece comes from bytes that a store packed. If the store packs wrongly, no sum shows it.

## Speed

`cargo run --release -p reshard-plan --example patching`, with thin LTO, on a Zen 5 machine that others kept busy. Times are one
thread's processor time, the best of several runs, on arrays of 1.1 GB in 4 KiB pages, so not in the cache. Runs differed by up to half,
since cores are shared. The reader has 2,000 arrays of 8192 × 34 bf16, in which a piece is 123 boxes of 2,176 bytes. It has 11 M changes.

The roofline of `sum` is a plain read in order: 40 to 48 ms. `patch` reads and writes back half of the cache lines, so its roofline is about the same.

| ms | Sum | Verify | Patch |
|---|---|---|---|
| First version, with no LTO | 366 | 122 | 246 |
| **Now, AVX-512** | **78 to 89** | **48** | **89** |
| AVX2 | 85 | 57 | 96 |
| Portable | 189 | 81 | 113 |
| Row by row, and not as one row with seams | 97 | | |
| No early prefetch of a tile's pages | 116 | | |
| No prefetch | 233 | | 191 |
| Changes located one at a time, and prefetched only once all were located | | 88 | 109 |

- Vectors multiply half a word by a third of a key, so a tile's products add up in 64 bits with no carry.
- A row of 68 bytes is one vector and a rest, and the loop around it cost more than the arithmetic. Adjacent rows are now read as one,
  and a *seam* corrects the one word in which each row ends.
- A wrong guess: one scalar multiplication for 8 bytes should have been faster than memory. It is 2 to 3 times slower than vectors here.
- Another: short boxes seemed to need only a longer prefetch, and 2 to 16 KiB made no clear difference. Touching each box's ends eight boxes ahead did help, which
  points to page walks. Taking pieces in memory's order gave 126 ms against 144, and nothing clear on top of that, so it was left out.

| Other readers, ms | MB | Plain read | Sum | Verify | Patch | Both, piece by piece |
|---|---|---|---|---|---|---|
| Columns, as above | 1,114 | 40 | 78 | 48 | 89 | 129 |
| Blocks of 512 × 534 | 1,093 | 45 | 62 | 45 | 72 | 104 |
| Whole rows | 1,093 | 38 | 46 | 44 | 77 | 116 |
| 0.1% changed | 1,114 | 48 | 86 | 4 | 14 | 88 |
| 20% changed | 278 | 11 | 20 | 103 | 86 | 89 |
| fp32 | 1,114 | 53 | 83 | 25 | 51 | 106 |
| fp8 | 557 | 21 | 47 | 49 | 71 | 82 |
| One column | 32 | 1 | 25 | 2 | 6 | 29 |
| Four columns | 131 | 5 | 34 | 7 | 17 | 42 |
| Four axes, runs of 16 bytes | 1,048 | 47 | 166 | 76 | 87 | 216 |
| 250,000 tensors of 64 × 8 | 256 | 21 | 158 | 11 | 82 | 225 |
| Transposed arrays | 557 | 24 | 351 | 25 | 66 | 390 |

Eight column readers need 8 × (78 + 89) / 4 = 0.33 s of four such cores, if memory keeps up with all four. That was not measured.
The plan takes 6 ms and 2.4 MB for the columns, and 12 ms and 3.0 MB for the tiny tensors.

**Summing and patching a piece while it is in the cache** takes 129 ms against 167, and 104 against 134 for blocks: 23% less.
`PieceWriter` allows it, and `unpatch` undoes it. But the arrays would then be written before the vote, and that is a high price for 0.08 s of the pause.

## Tuning for the real job

On 96 machines a reader host spent 0.65 CPU-seconds in `verify` and 0.8 in `patch` for each version. The tables above are from before these two changes.

**Keys within a box.** Over half of `verify` was the key of each change: two lookups in 144 KiB, and four products. A view's boxes have few shapes, so each thread
keeps the keys of a box's lanes, for up to 8 shapes. The code that places a patch's changes fills that table, so the check still covers it. A change is then one lookup and one product,
and each box's sum is moved to its place once. The same step took the branch out of reducing a signed sum, and compiled the scaling of a cut's indices for vectors. They were not timed apart.
The roofline is decoding, about 12 ms.

| Verify, ms | Before | After |
|---|---|---|
| **Columns, best of 40** | 48 | **24** |
| Blocks | 46 | 21 |
| 20% changed | 104 | 42 |
| Four axes | 57 | 21 |
| 0.1% changed, or four columns, which have too few changes for a table | 6, 7 | 7, 7 |

**Touching pages.** Decoding and placing are only 27 ms of `patch`. The guess was that its prefetches came too late or went to the wrong cache, but as with `sum`, it seems
to wait for page walks. The variants of each column alternated in one process.

| Patch, median ms of 7 | Columns | Columns, again | Blocks | 0.1% changed |
|---|---|---|---|---|
| A ring of 64 changes | 108 | 94 | 90 | 21 |
| A ring of 256 | 104 | | | |
| Prefetching into the first cache, with rings of 64 and 128 | 108, 103 | | | |
| A ring of 64, and touching both ends of the box 8 ahead | 87 | | | |
| The same with a ring of 128, into the first cache or the second | 68 | 68, 64 | 89, 93 | 23, 23 |
| A ring of 256, and 16 boxes ahead | 75 | | | |
| **A ring of 128, and touching each page of the box about 16 KiB ahead** | | **64** | **79** | 23 |
| The same, 8 KiB ahead | | 63 | 78 | 24 |

A plain read takes 47 ms. Sparse changes lose a tenth, and tiny tensors perhaps as much (104 against 93, in single runs).

## What is left

**The worst gap** is transposed arrays, at 1.6 GB/s. A box there is 34 separate cache lines in 34 pages, with a key for each element.
