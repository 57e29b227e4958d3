# One loop sums and patches

## The problem

On [96 machines](where-the-time-goes.md) the readers' pause was 1.2 s of a sync of 4.1 s, with all cores full. At 2% changed it took 0.33 CPU-s for each GB.
A reader summed a whole piece, then decoded its cut, placed each change by two divisions, and fetched the lines again to add the steps. A piece of 16 MB had left the cache by then.

The roofline is one read of the arrays, since the sum can't be dropped: write-protection and torch's counters both miss real writes. At 2% nearly half of the lines are also written back.
A probe in C, on contiguous huge pages, took 0.113 CPU-s/GB for the sum alone and 0.123 with the patch.

## The design

**The sum's own loop adds the changes.** It cuts boxes into tiles of up to 4 KiB, and now shows each tile to the patch as soon as it is summed. Where arrays are row-major, the tiles come in the packed order of the cut.
So a counter says which changes are a tile's, and a change costs a subtraction and an add in the first-level cache. Layers are added tile by tile too. Other arrays, such as transposed ones, are summed and then patched as before.

**Staging keeps the decoded list.** Verifying decodes each cut anyway. A change then takes two bytes for its place in a block of 64 KiB, and one for its step. What a byte leaves of a step goes in a second list, and if over a quarter of the steps need that, as in f32, all take four bytes.
A list is kept if it takes at most 4% of its piece, which for bf16 is up to 2.6% changed. Otherwise the pause decodes the cut into the same form. The list names no address, so `rebind` and mirrors need nothing more.

A list has its own checksum, which is taken before the changes are added up against the store's sum. The pause checks it just before it uses the list, and decodes the cut if it is wrong.

**A piece is now patched before its sum is known.** Steps wrap around, so a wrong sum undoes them exactly, as was already done for the earlier pieces. Arrays that have the version already would be patched and undone for nothing.
So a reader that knows this sums first, and one that meets such a piece does so for the rest.

## Measured

`cargo run --release -p reshard-plan --example patching`, in one thread's CPU-ms, the least of five. The machine was overloaded, and its arrays had small pages. Each row's figures are from one run.

| At 2% unless it says otherwise | MB | The sum alone | Sum, then patch | One loop | With the kept list | Verifying: before, and with the list |
|---|---|---|---|---|---|---|
| `real-ranks`' shape | 559 | 58 | 110 | 91 | 71 | 29, 41 |
| The same at 10%, in layers | 559 | 56 | 141 | 104 | none kept | 53 |
| The real job's boxes | 1,114 | 137 | 207 | 199 | 150 | 47, 80 |
| The same at 0.02% | 1,114 | 127 | 153 | 166 | 139 | 3, 5 |
| The same at 30% | 1,114 | 121 | 275 | 223 | none kept | 184 |
| The same in f32 | 1,114 | 143 | 206 | 181 | 168 | 30, 40 |
| The same in FP8 | 557 | 93 | 175 | 154 | none kept | 54 |
| 30,000 experts at 0.2% | 983 | 97 | 114 | 118 | 121 | 6, 6 |
| Boxes of 64 bytes, which aren't fused | 256 | 249 | 273 | 274 | 230 | 22, 18 |

Runs of one case differ by about a tenth. At 2% the pause is now within a quarter of the sum alone. Staging takes a third to a half of the gain back, so a whole sync gains less than its pause.
AVX2 and the portable code are tested for equal results, and weren't timed.

`real-ranks` with 12 tensors on 3 cores of the same machine, in turn with the code before, with every byte checked:

| | Before | After |
|---|---|---|
| The pause at 2%, ms | 97, 131, 80 | 53, 49, 42 |
| The pause at 10%, ms | 111, 112 | 83, 97 |
| All of the readers' CPU-s/GB at 2%, with staging | 0.38, 0.40, 0.39 | 0.32, 0.31, 0.30 |
| The same at 10% | 0.56, 0.54 | 0.47, 0.49 |

On a quiet machine of 32 cores, three runs in turn with release 0.6 gave a pause of 27 to 33 ms in place of 58 to 59, and a sync of 199 to 205 ms in place of 217 to 227.

## Transposed arrays

These were the worst gap. Their sum took each element by itself, in tiles as short as one column of a piece. But elements that are neighbours in the extent can be put together again: four columns of bf16 make one word for each row,
and eight rows make a line for the usual multiplier. Rows and columns that are left over go the old way.

| The sum, in CPU-s/GB | Before | After |
|---|---|---|
| `real-ranks`' shape, transposed | 0.57 | 0.12 |
| The real job's boxes, transposed | 2.1 | 0.45 |
| Blocks of 32 rows, as vLLM keeps experts on CPUs | About 1.1 | 0.12 |

## What failed, and wrong guesses

- We expected to need no kept list, since decoding was only 7% of the old pause. But it is a fifth of the new one, and nothing hides it: no memory is fetched meanwhile.
- The first conversion to the list took 8 ns for each change, which ate the whole gain. The compiler hadn't vectorised its iterators. Loops over indices take under 2.
- Twelve settings for prefetching were tried. Asking 8 KiB ahead, or for a tile's first four lines early, changed nothing. Asking for every second line took 15 to 30% longer. The old settings stay.
- Fusing boxes of 64 bytes made them a third slower, and passing over the unchanged ones four times slower. So boxes under 256 bytes aren't fused, and those under 2 KiB are passed over in groups.
- The real job's rows of 66 bytes each cost one more product, for the word in which they begin. We had paid that even for rows that begin with a word.

## What is left

Transposed arrays still take two passes, and thin pieces of them touch one line in each page. Boxes of 64 bytes take 0.9 CPU-s/GB, nearly all of it to finish each one's sum.
A replica that votes and isn't [live](live-readers.md) still makes two passes, of which the second gains only the list. A reader on a device keeps lists that it doesn't use.
