# Coding whole extents on disks

## The problem

Once [links carry two thirds of the bytes](coding-whole-bytes.md), the stores' disks are the next limit of a whole version: each takes all its share before the commit. They also read every base back whenever versions are saved,
and [slow disks fell minutes behind](where-the-time-goes.md) in the real job. Both follow the files' length.

The hard part is damage. Parity, the joining of two damaged copies, and the search among files without headers all assumed that chunk i begins at i MiB in every copy.

## The layouts

Only the last was built.

| Layout | Why not |
|---|---|
| Chunks end to end, with a table of offsets | The table is one more thing to lose, and a file without it must be scanned. Each file has another length, so no freed file fits the next publish, and every write needs its blocks and its name synced. |
| Chunks at their old offsets, with holes | Mending stays as it is. But a write becomes 32, a spare that is overwritten may need new blocks, and the room that is freed isn't what was counted. |
| **One stride for the file, in steps of 16 KiB** | Chosen. The worst chunk sets the stride, which wastes about 2% on weights. An extent of which one MiB doesn't shrink stays plain as a whole. |

With one stride, the body is again a row of bytes that both copies share. Parity, block checksums and the mixing of two files work on it unchanged, and only the last test differs: decode, then compare the seal's checksum.
Files fall into a few lengths, so spares fit. A file without a header gives its stride by the marks at both ends of each slot, or else by its length.

## A plain copy beside a coded one

At first that pair arose whenever repair copied a file of release 0.6, or one store had no AVX2. [Neither makes one now](bugs/repair-makes-a-mixed-pair.md). The encoder is deterministic, so the blocks of a chunk that have been found tell where the next begins in the coded file, however damaged it is before.
The search takes each 64 KiB from the plain file where that passes its checksums, and fills the doubtful parts from the coded file's block. So such a pair needs each 64 KiB right in one copy, where two of a kind need each 4 KiB.
It mostly also mends damage to the same 64 KiB, if that has hit only mantissas in the coded file.

[Compaction after an upgrade](bugs/new-base-makes-a-mixed-pair.md) makes none either. The search is still needed beside a file that is plain because its proof has failed.

## The proof

Whole extents aren't read back before they are acknowledged, and both stores run the same encoder. So each decodes the buffer that it is about to write, and compares the seal's checksums.
If they differ, it writes the plain bytes and reads that file back before it answers. A fault of the encoder then costs only room, and a bit that has flipped since the arrival gets no receipt.

## Room

`--disk` counts files as they are. Whatever looks ahead still counts plain bytes: quotas, `plan`, the headroom for a new base, and the room that repair asks for.

One rule had to change. A new base may use the headroom only if it frees as much as it takes, and that took it to be plain. A coded base with its deltas frees less than a plain base takes, so a full store would never have compacted again.
The credit is now worked out from the file's real length, once the base is coded.

## What it gains and costs by itself

Dense versions of normal bf16 over loopback, on four cores of a busy machine, so only bytes and processor time count. Figures are of the fourth and fifth versions.

| | Plain files | Coded files |
|---|---|---|
| Disk used after five versions of 420 MB | 4.34 GB | **3.04 GB** |
| The stores' CPU-s for one of them, on ext4 | 0.53, 0.64 | 0.79, 0.83 |
| The same for 280 MB, in tmpfs, two runs | 0.58 to 0.65 | 0.74 to 0.83 |

**So a copy costs 0.27 CPU-s more for each GB, and saves 0.30 GB of writing.** That gains time wherever a disk takes less than about 1.1 GB/s for each free core (worked out), and loses some on a faster disk, or in tmpfs. No disk that was the limit has been timed.
Memory durability and bytes that don't shrink pay nothing. The portable code takes 3 CPU-s/GB (worked out). Such stores wrote plain files at first, which made mixed pairs.

About half of the cost is two passes over memory: the coded body is written to a buffer, and read again for its parity and its proof, since the parity needs the final stride. Coding each chunk as it arrives would save those (worked out), but needs a buffer for every arrival and not for eight.
Choosing by the disk's speed was rejected, because it would make mixed pairs the rule.
