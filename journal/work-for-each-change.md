# Less work for each change

## The problem

On [twelve machines](syncs-on-twelve-machines.md) of four cores, a sync of 2% takes 1.5 s. The trainer is blocked for 0.9 s of that, while the store beside it uses as much processor time as the writers.
[An earlier run](near-the-roofline.md) had also seen the stores' time double when they began to check deltas, and hadn't traced that.
An idle VM of the kind that it ran on turned out to be a Zen 3, with no AVX-512. So were the machines of a later run on twelve.

Unless they say otherwise, figures are CPU-seconds for each GB of bf16 at 2% changed, on a busy Zen 5 VM. Its speed drifts by a factor of two within a minute, so one process chose a variant at random for each extent,
and each figure is a median. Compare only within a row. "AVX2" is the same machine with AVX-512 hidden from the process. The branches `hot-experiments` and `hot-experiments-2` have the variants.

## The writer

| | Before | Old checksum derived | Also the snapshot asked for | Or the arrays | Both, as kept |
|---|---|---|---|---|---|
| AVX-512, two runs | 0.302, 0.335 | 0.307, 0.339 | 0.272, 0.301 | 0.290, 0.316 | 0.260, 0.281 |
| AVX2, two runs | 0.474, 0.499 | 0.414, 0.448 | 0.367, 0.398 | 0.381, 0.419 | 0.328, 0.364 |

With AVX-512, all of it gains 16% at 0.2% changed, 5 to 17% at 10%, and 5% at 30%. Two more runs at 2% gained 8 and 23%. Reading both states and writing one takes 0.07 to 0.18 on that machine.

**The old checksum.** The writer ran a CRC over both states. `crc-fast` uses wide vectors only with AVX-512, so on AMD's processors before Zen 4 each pass is dear. A CRC is affine, so one state's follows from the other's and from the changed lanes,
with one carry-less product for each. That gains nothing with AVX-512, and nothing in a section with masks, which is still read twice.

We derive the *old* checksum, where the device path derives the new one. The seal's checksums then still come from the bytes, and a mistake in the derivation can only send an extent whole.
[The check of the snapshot](one-snapshot.md#the-old-bytes-are-checksummed-too) keeps its strength, because it compares the same 64 bits: the proof has shown that the two states differ only in those lanes.

We could also have dropped that checksum, since a store's linear sum would catch a damaged snapshot too. That would have left one check where there were two.

**Asking for the next section.** The writer waited for the arrays, then for the snapshot, and only then computed. Now the two passes that search a sparse section each ask for half of the snapshot's next one, and the sum asks for the arrays' next one.
Our first try showed no gain at all, 0.211 against 0.209, in a minute when memory was quick. So the gain is for hosts whose cores compete for memory.

## The store

These are shares of the three stores' processes over some twenty syncs of 1.1 GB, with `--trust-disk`, the time between syncs included.

| Work | Share | What changed |
|---|---|---|
| Compaction | 21% | Nothing. It mostly runs between syncs. |
| Raft and the catalog, which share those processes | Over a tenth | Nothing |
| Checking deltas | 13% | A smaller table of keys |
| Creating, writing and syncing files | 13% | Threads no longer spin to create them. |
| Looking at each chain's files | 3% | One system call for each file, not three |
| Copying deltas out of their messages | 3% | Nothing |

**Half of the check was one load,** that of the key from a table of 256 KiB. Alone, the check takes 0.022 for each copy. After a writer has streamed through the same core's cache it took 0.037 to 0.051, and the wait grows as memory gets busier.
A sorted list now uses only the table's first 4,096 keys, and moves its sum once for each such span. The sum is the same number.

| Variant | Two runs |
|---|---|
| Before | 0.037, 0.043 |
| Each block summed as it is decoded | 0.036, 0.039 |
| That, with 4,096 keys | 0.024, 0.027 |
| With 2,048 keys, and with 1,024 | 0.027, 0.029; 0.029, 0.033 |
| With 1,024 keys and running totals, so that nothing branches | 0.026, 0.031 |

We kept the 4,096 keys alone. Summing by the block needs a second copy of the section's checks, for little gain.

**Creating files** took a quarter of the stores' time within one profile's syncs. Over a third of that was threads spinning on the folder's lock in the kernel, so they now sleep on a lock of ours.

The `Vec::resize` in the stores' profile is the cutter's. It shows only where one host reads, so that the stores cut. Page faults are 2 to 3%.

## On an idle Zen 3

`130f6a49` and these changes ran in turn, three times each, on 32 cores with TLS and `--trust-disk`. No byte was wrong. Each figure is one run's median, but the first two rows are one thread's best.
"Wide CRC" is one more change: the writer folds its remaining CRC 256 bits at a time, which that processor can do and the library doesn't.

| CPU-s for each GB, or ms | Before | After, without the wide CRC | After |
|---|---|---|---|
| Comparing, alone | 0.420, 0.417, 0.422 | 0.355, 0.357, 0.360 | 0.316, 0.322, 0.317 |
| Copying whole, alone | 0.215, 0.236, 0.218 | 0.217, 0.217, 0.221 | 0.179, 0.184, 0.181 |
| Three replicas of 8 column readers, 1.1 GB: writers | 0.65, 0.62, 0.71 | 0.56, 0.56, 0.60 | 0.58, 0.56, 0.54 |
| Its stores | 0.32, 0.57, 0.38 | 0.34, 0.39, 0.37 | 0.40, 0.39, 0.40 |
| Its sync | 166, 183, 179 | 162, 179, 177 | 181, 176, 176 |
| `real-ranks`: writers | 0.78, 0.78, 0.79 | 0.74, 0.81, 0.70 | 0.71, 0.79, 0.70 |
| Its stores | 0.47, 0.48, 0.61 | 0.54, 0.54, 0.52 | 0.53, 0.54, 0.55 |
| Its sync | 201, 218, 246 | 207, 224, 224 | 229, 228, 236 |
| Its sync at 10% | 331, 361, 382 | | 345, 386, 367 |

**The writer's kernel is a quarter quicker, but no sync was, and the stores gained nothing that shows.** The medians of `real-ranks` are slightly worse, within the earlier range. We take memory to bind these runs, with all hosts on one machine.
Hosts of four cores should gain more, and weren't run. The aims of 0.3 for writers, 0.05 for stores and 0.2 for readers are all missed. Readers stay at 0.65.

In one profile each, the planner's code, which has the check, took 0.099 of the stores' 0.305 before, and 0.093 of 0.298 after. The kernel took 0.13. So the smaller table did little there, and we had overrated it.
The check costs at most 0.1 on that machine. The rest of the earlier rise from 0.24 to 0.55 is no larger than the spread of one build, which gave 0.32 to 0.57.

The next gain for stores is in the kernel's share, with one file and one sync for several deltas. That changes the stored format. Stores and readers also still use the library's narrow CRC.

## What failed

| Tried | Result |
|---|---|
| The writer's copy of a section starts at a cache line | 0.213 against 0.209 |
| One loop copies, sums and asks for both states | 0.374 against 0.367, and 0.341 against 0.335 |
| That loop also folds both CRCs | 13 to 17% less, where asking ahead alone gave 7 to 20%. It would need a CRC of our own for each set of instructions. |
| A reader patches each 128 KiB just after summing it, and not each piece | 0.144, 0.156 and 0.126 for three shapes, against 0.143, 0.167 and 0.123 |
| A reader patches first, and sums afterwards | 0.187, 0.205 and 0.142 |
| A reader places changes with no division where a box is one run | 0.141, 0.139 and 0.128. One gain in three is within that run's noise. |

In that run the reader's sum alone took 0.106, 0.107 and 0.077. So two thirds of its pause are one read of its arrays, and only a weaker check would shorten it much. The reader is unchanged.

## A spilled first version

This was traced here, and [fixed later](sorted-spills.md). Eight column readers of one spill file use 4.5 CPU-s for each GB, with the file in the page cache. For 8.75 GB on four cores that is 9.9 s, which is the pause that the twelve machines had.
So cores bind it, and not the disk. Of the 4.5, `pread` takes 2.85 and the CRC 0.47, since each reader passes over the whole file twice.

| Option | Why it wasn't built |
|---|---|
| Read only the reader's own runs | They have 66 to 534 bytes, and no checksum of their own. |
| The node makes one first pass for all readers that ask together | It would save about a quarter, by that profile. |
| Spill each view by itself | The stores would pack eight times as many parcels, and tensors that readers share would cross the link once for each. |
| The node writes each parcel sorted by view, with a checksum for each part | It should leave about 0.9 CPU-s, and is the one to build. Relays read parcels back from the file, so the node must also undo the sorting, and views may overlap or join later. |
