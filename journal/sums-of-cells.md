# Each reader checks only its own staged bytes

## The problem

A reader [checks a staging buffer](bugs/flipped-bit-in-memory-reaches-readers.md) before it copies from it, and again afterwards. It checked each page that it touched, and the first time the whole parcel too.
A column reader touches all pages, so eight of them checksummed their host's buffer 24 times. The pause for a whole version took 3.0 to 3.6 CPU-s for each GB, and a whole sync was slower than gloo's.

The roofline is a copy, at 0.18. With a read before it, which leaves the arrays alone if the buffer is damaged, and the sum that the next version needs, it is about 0.45.

## Options

| Option | Verdict |
|---|---|
| The node sorts parcels by view, as [in a spill file](sorted-spills.md) | Each byte takes one more copy, and another for each twin that the node relays it to. Relays now lend the buffer's pages to the kernel. |
| The stores cut each view's columns apart | Each parcel would span eight times as many of the store's chunks, all of which the store checks. |
| Smaller pages | Runs of 512 bytes would need pages of about that size, whose checksums are 1.6% of the buffer. |
| Check only in `stage`, and inside the copy | A flip in between would tear the arrays, where today it leaves them alone. |
| **The node sums each cell where it lies** | Chosen. No byte moves, and the plans, relays and copies stay as they are. |

The cells are a spill file's: the boxes into which the views' edges cut a parcel. The node sums them just after it has verified the parcel, and only if views share it. A reader checks the cells that it takes anything of, so a late reader needs no code of its own.
The parcel's name is added to each sum, so another version's bytes fail too. As with a spill file, the node's memory is trusted between its check and its sums.

**The sum is the [linear one](linear-sums.md), so the check after the copy is free.** A reader sums its arrays after a whole version anyway. If a piece's sum is that of the cells that passed the first check, the copy was right.
That covers the copy itself, which no check did before. If it differs, as when the view is less than its cells, the buffer is checked again. A parcel that nothing cuts gets its sum during its first checksum, so a lone reader saves that pass too.

Narrow columns are [cut apart by the stores](where-the-cut-happens.md), so no edge cuts their parcels, though each has several views' slabs. We overlooked that at first, and the pause of `columns` stayed at 1.3 to 1.5 s.
Those slabs are cells too. They are unbroken, and have boxes of 64 bytes, whose linear sum is slow, so they get checksums, which the reader takes before and after its copy.
With one host of `columns` and 1,000 tensors on the busy machine, that took the readers from 1.1 to 1.25 CPU-s/GB to 0.64 to 0.71, and the node from about 0.7 to 0.9. The first three versions still take 1.8, since their arrays are summed too.

Parts of a view keep the pages, since a cell may have megabytes.

## Measured

`one-host-intake` with 8 tensors, on 3 cores of an overloaded machine, in builds without link-time optimisation. CPU-s for each GB, with all that the role does for a version:

| | Readers | The node | Pause, s |
|---|---|---|---|
| Before | 2.8 to 2.9 | 0.67 to 0.74 | 0.60 to 0.71 |
| With sums of cells | 1.0 to 1.2 | 0.90 to 1.08 | 0.23 to 0.31 |
| With the copy and the keys mended, as below | 0.60 to 0.72 | 0.60 to 0.89 | 0.11 to 0.14 |

On a quiet machine of 32 cores, `bulk` with TLS ran three times in turn with release 0.6, before the copy below was mended. Its pause fell from 633 to 669 ms to 224 to 253, and its sync from 1.17 to 1.90 s to 0.78 to 0.84.
Its readers took 6 CPU-s in place of 19, and its stagers 6.2 in place of 5.3.

## What we had guessed wrongly

We expected the node's sums to cost 0.12, a read from memory. And we had left out the copy, which had hidden behind the checksums: rows of 1,068 bytes weren't streamed or prefetched, since they end within a cache line.
Such rows are now joined in the first-level cache, and streamed from there, which took one thread from 3.2 to 3.6 GB/s to 4.9 to 5.2. The sum's table of keys was also made again for each cell's first and last rows.

## Narrow columns, again

`columns` still took 2.4 s in its first four versions, whose arrays are summed. A piece has 64 bytes in each of 2,000 arrays, and each such box was a tile of its own and a miss of the cache.
In the staging buffer those boxes lie side by side, so tensors that follow each other are now one more axis of the sum. The reader sums its cells there, just before their checksum, and takes that as the piece's sum if the cells have exactly its bytes.
It checks the buffer again after the copy, as it did. With eight hosts on the busy machine, readers took 0.51 to 0.61 CPU-s/GB in versions 2 to 4, and 0.49 to 0.51 in later ones. The 1.8 above is from another day.

The node spent an eighth of its time on reading such parcels back for their cells' checksums. It now takes those while the bytes arrive.

## What is left

The node reads a parcel that the seams cut back from memory. Summing it while it arrives would need cells that follow the pieces of the payload.
Views that take different small tensors of one parcel, and the same boxes of them, have no edge between them. Each of those readers checksums that parcel once.
