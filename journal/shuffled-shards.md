# A shard may split its box's axes

## The problem

Fast kernels store experts shuffled. For TRT-LLM's, the gate's and the up projection's rows alternate, each 32 rows are permuted, and the columns go in blocks of 128 bytes. A `Shard` had one stride for each axis, so such a tensor needed a box for each
run of a few rows, or else [kept a second copy](live-weights.md). On Blackwell that is 97% of a large mixture.

## Options

| Option | Verdict |
|---|---|
| A table of offsets for each axis | It covers any permutation, but every kernel would need a second form: the copies, the sums, the three ways to patch, and the device's operations. Each element would cost a look-up. |
| Unshuffle in the pause, patch, and shuffle again | No second copy, but four more passes in the pause, and nothing could be summed while the engine serves. |
| **An array with more axes than its box** | Chosen. |

Every shuffle that we have met only reorders the digits of an index: TRT-LLM's order of 32 rows is a transposed 8 by 4. So the engine's memory is a strided array of a finer shape, whose elements are the box's in row-major order.
The kernels already take up to eight axes with any strides. Only the planner changed: it cuts each part of a box into the few *panes* that are boxes of the array too, and splits the strides of the packed bytes and of the extent alike.
A plain shard has one pane, and takes the old path.

The recorder reads an index's table as digits. A digit that falls, as when two halves swap, is counted out into separate copies, since torch has no negative strides. A table that has no digits is followed run by run, as before.

## What it gains

A tensor in TRT-LLM's layout, or in pairs as for AMX, is now one shard with no buffer. So is each of vLLM's packed experts on CPUs, which took a shard for each 32 rows.
The planner's random tests fold half of their shards, and compare with a model that goes element by element.

The layout for Blackwell is tested with a loader of our own that does what vLLM's does. FlashInfer's own tables haven't run, and no shuffled layout has been timed. Runs of two or four bytes will be slow to sum.
A kernel in C++ that packs weights is still "computed", unless it is listed as a move.
