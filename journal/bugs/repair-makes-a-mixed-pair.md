# Repair put a coded copy beside a plain one

## Found by

An independent tester of coded files (a model).

## How it showed

A cluster of release 0.6 with bf16 weights was upgraded, and one store lost its files. After repair, 10 of 14 extents had one plain file and one coded. A drain did the same, and so would any store without AVX2.
Two files of one form mend each other if each 4 KiB is right in one. Such a pair needs each 64 KiB, so old data had become less safe.

## Cause

Each store chose a file's form by itself, from the bytes and its processor.

## Fix

A store says in its ancestry whether its whole file is coded, and the copy that repair, a move or a hand-over makes takes that form. Damaged files count too, or two stores that mend each other at once could choose differently.
A file that gains parity stays plain. For a new extent, only the bytes decide.

| Option | Why not |
|---|---|
| A better search in a mixed pair | The bytes are really gone. Any 4 KiB of the extent needs up to six of its coded block's eleven disk blocks: the head, its mantissas, three rungs and what is left of the ranks. |
| Having the scrub code every old file | It rewrites every disk after an upgrade, and all pairs are mixed meanwhile. |
| Having the leader turn coding off while any store lacks AVX2 | Stores would hear of that at different times, and write mixed pairs in between. |

That left a store which [makes a whole file without copying one](new-base-makes-a-mixed-pair.md).

## Test

`coded_and_mixed_pairs_mend_themselves_and_each_other` in `testing/system/tests/scenarios/coded_damage.rs` checks the form of each mended file, byte for byte.

## Cost

Old files stay plain until they are compacted. A store without AVX2 takes about 3 CPU-s more for each GB that it writes whole, which is worked out from the portable code's speeds.
