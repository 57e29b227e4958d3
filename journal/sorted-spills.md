# A spill file is sorted by view

## The problem

On [twelve machines](syncs-on-twelve-machines.md) of four cores, the first version doesn't fit in memory, and its readers paused for 10 to 16 s. [A profile](work-for-each-change.md#a-spilled-first-version) showed that cores bound them.
A parcel had one checksum, and the columns of eight readers lay side by side in each of its rows. So each reader read and checksummed the whole file, once to check it and once to copy: sixteen passes for a host.

The roofline is one pass, and the copy that a reader would make from memory too.

## Options

| Option | Verdict |
|---|---|
| The stores cut each view's columns apart, as they do for [narrow ones](where-the-cut-happens.md) | A host that spills would have other parcels than its twins that don't. If all hosts did it, every whole version would cost the stores shorter runs. |
| The node writes one part for each view | Bytes that views share take the disk once for each. The node needs each view's plan, and a reader that opens later has no part. |
| The node cuts each row into 32 equal strips, whatever the views | It needs no message, but is a guess. It makes things worse for readers that take rows. |
| **The node cuts wherever a view begins or ends** | Chosen. No byte is stored twice, and the readers need only the list of those places. |

The places are *seams*. They cut each box of a parcel into a grid of *cells*, and the node writes each cell unbroken. Any set of seams gives a valid order, so overlapping views, late readers and the limits on seams and cells need no code of their own:
a reader takes every cell that it has an element of. It puts those back in their places in the parcel, so the rest of the reader is unchanged. A relay does the same with all cells.

Each 8 KiB of a sorted parcel has a checksum, which lies in the file before the parcel. In the node's message those would be 10 MB for the real job's host. The parcel's name, the sorted order and the page's number are in each checksum.
So another version's bytes, a misplaced write and a build that sorts otherwise all count as damage, and that part comes from the stores.

The reader used to check the store's own checksum. Now the node checks that, sorts, and makes new ones, so its memory is trusted between those steps, as it is for a version that is staged in memory. Relays still pass on the store's checksum.

## Measured

One host's readers took 2.17 GB in 31 matrices of 8,192 by 4,272 from 32 writers, with `--stage-memory 64MiB`. `edd8ea00` and the change ran in turn on an idle VM with AMD EPYC cores and no AVX-512. The file stayed in the page cache, and no byte was wrong.

| | Before | After |
|---|---|---|
| Eight column readers, all processes on 4 cores: pause, s | 3.17, 3.34, 3.31 | 0.52, 0.53, 0.63 |
| Its sync, s | 5.25, 5.79, 5.57 | 2.91, 3.20, 3.65 |
| Its readers, CPU-s | 12.2, 12.8, 12.8 | 1.9, 2.1, 2.2 |
| Its stager, CPU-s | 2.1, 2.5, 2.8 | 4.4, 4.3, 4.5 |
| The same on 32 cores: pause, s | 0.98, 0.93, 0.94 | 0.28, 0.35, 0.28 |
| One reader of everything, on 4 cores: pause, s | 0.86, 0.84, 0.92 | 0.50, 0.43, 0.57 |
| Its stager, CPU-s | 2.3, 2.5, 2.4 | 3.9, 4.0, 4.1 |

The readers use 0.96 CPU-s for each GB, where we had expected 0.9. We hadn't expected the lone reader's gain, and didn't trace it.

We had also guessed that sorting would cost the node 0.2 CPU-s for each GB. It cost 0.9, and 0.7 even where nothing had to move, since that build put each sorted parcel in fresh memory.
The node now keeps up to eight buffers for a file, and writes a parcel that has no seam as it came. That hasn't been timed.

## What is left

A reader still reads its own bytes twice, because the first pass is what [leaves its arrays alone](bugs/spill-damaged-before-apply.md) when the file is damaged and no store answers. So a file that is larger than the page cache comes from the disk twice,
where the aim is once. That case wasn't timed.
