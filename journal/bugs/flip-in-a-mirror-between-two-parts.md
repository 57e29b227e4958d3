# A bit that flips in a mirror between two parts reaches the caller

## Found by

An independent tester of the core's fixes (a model). It is a gap in [an earlier fix](flipped-bit-in-memory-reaches-readers.md).

## How it showed

A worker took a version with several calls of `staged.copy`. A bit flipped in its mirror after the first, and the next returned it with no error. So did a write after the ranks' vote, for a flip in the mirror or the patches during that vote.

## Cause

A mirror was summed only for a version's first part. A mirror and patches were checked only before a vote, however long that took.

## Fix

Each part checks what it reads. A write that has waited for a vote checks its mirror or patches again, and pulls what is damaged.

| Option for a part | Verdict |
|---|---|
| Sum the pieces that it takes of | A piece of 32 MiB would be read once for every tensor in it. |
| **Checksum a piece's pages when its first part sums it, and check those for later parts** | Chosen, as for a staging buffer |

The host buffers from which a PyTorch subscriber uploads were [another gap](flip-in-a-preloaded-host-buffer.md).

## Test

The tests `..._between_two_parts_...`, `..._during_a_vote_...` and `..._among_patches_...[voting reader]` in `python/tests/faults/test_flipped_bits.py`.

## Cost

A read in parts makes up to two more passes over its mirror. A write after a vote sums its mirror or checksums its patches once more, in the pause.
