# A bit that flips in memory reaches readers

## Found by

The documents admitted it. A developer (a model) showed it on real processes, by writing to their memory, and found the other places below.

## How it showed

Reads returned wrong bytes with no error, after one bit had flipped in a store's cache, a staging buffer, a whole piece among patches, or a mirror. A mirror handed its bit on to every later version.
With a flip in both stores' caches the next version was `Lost`, although all four files were right.

## Cause

Bytes were checked when they came, and trusted for as long as they then lay in memory. Each parcel got a new checksum, which vouched for the damage. A rebuild that began from memory blamed the first delta.

## Fix

Bytes that have waited in memory are checked when they are used.

| Where they wait | The check | If it fails |
|---|---|---|
| A store's cache, or an owner's extent | The seal, after the parcel has its checksum, as [at a keeper](keeper-trusts-a-recent-check.md). All three share `Resident`. | The memory is dropped. A store reads its files, and has a copy with no file repaired. |
| A store's cached delta | Its checksum | The same |
| A staging buffer | The reader checks the pages that it takes, before it writes and again after. | Those pieces are pulled, as for a spill file. The node drops the buffer when that reader next asks for a version. |
| A node's patches, if some are whole pieces | Their parcels' checksums, after the message has its own | The reader pulls those pieces. |
| A reader's patches | A checksum from before they were verified, before the write | The same |
| A mirror | Its sums, before each version is copied out | The version is pulled whole. |

| Option for a staging buffer | Verdict |
|---|---|
| The node checks it | The node doesn't know when a reader copies. |
| Whole parcels | An engine that copies one tensor at a time would read each parcel once for every tensor in it. |
| The node keeps checksums of pages in the buffer | A view that just fits `--stage-memory` would no longer fit. |
| **The reader takes those during its first check of a parcel** | Chosen. The node sends 8 bytes for each parcel. |

Some copy is always the last. A bit that flips between a check and the copy or the checksum that follows it still passes, as one in the caller's arrays does. A node of release 0.5 sends no checksums, so its buffer isn't checked.

## Test

`python/tests/faults/test_flipped_bits.py`. All eight cases failed before the fix. None flips an owner's extent.

## Cost

A store or an owner makes one more pass over the chunks that a parcel spans, which for columns is the whole extent. Askers who come together share that.
A whole read makes two more passes in its pause. A sparse read checksums its patches twice, and sums its mirror if it has one.
The passes over a staging buffer turned out to cost column readers far more, and [were replaced](../sums-of-cells.md).
