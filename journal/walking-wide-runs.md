# Walking through wide runs

## The problem

In the real job a stager spends 8.5 CPU-s for each GB of patches, and the cutter is 30 to 50% of that. A replica on one host has no neighbours to share the cutting with. Its eight views take whole rows, or runs of a KiB or two with ten or twenty changes each.
[The table](cutting-deltas.md#the-table) serves only runs of one or two changes, so such views went through the windows' index. Even a cut for one view of all rows took 3.5 ms, of which the codec has 1.3.

The index gives each change a full key, which takes three products, a prefix sum of 24 bytes, and a bit in a bitmap. That pays if most runs are empty, and is waste if a run's changes can simply be read in turn.

Times are one thread's for an extent with about 300,000 changes, with link-time optimisation, on a very busy Emerald Rapids VM whose speed drifts by half within a minute. Old and new ran in turn three times, so each figure is a range.
The roofline is the codec: 0.6 ms to decode and 0.6 ms for each time that a change is encoded.

## The choice

A piece whose runs have three changes or more on average is *walked*: one loop copies a run's changes and sums them with keys that count from the run's start. A run's first rank is usually where its neighbour's run ended, so that is kept as a hint.
A hint is checked against the changes on both sides, as the index's ranks are, and a binary search stands in if it is wrong. The sum still comes from the uncut offsets.

| ms | Before | After |
|---|---|---|
| Eight views of rows | 3.8 to 6.0 | **2.2 to 3.1** |
| Eight views of columns | 4.1 to 5.9 | **2.6 to 3.6** |
| One view of everything | 3.5 to 4.7 | 2.7 to 2.8 |
| Seventeen hosts, with five changes in a run | 7.6 to 9.9 | 6.1 to 9.3 |
| The real job's 136 views, which keep the table | 5.2 to 7.4 | No change |

All cuts of a call now also share one list, which so isn't cleared 136 times. That clearing was 6% of the profile, and is 1%.

**The goal of halving the cutter is met only for rows.** Columns of one host gain a third, and the real job nothing that shows.

## What failed

| Tried | Result |
|---|---|
| The table deals changes out as they are, and the join works out their lanes with vectors | Dealing fell from 25 instructions to 13 for each change, and stayed at 30% of the profile: 5.7 to 7.6 ms against 5.2 to 7.4. "Cut wide runs by walking through their changes" has it, and the next change of the table reverts it. |
| A mask in the place of a bounds check where the encoder sets unary bits | The compiler then took each index out of a vector by itself, and the encoder's share stayed at 16%. |
| The first walker, with the lanes' width as a variable and a full key for each run | It spilled its registers, and waited for the tables of keys: 3.9 ms for the columns. |

I had taken dealing for a matter of instructions. It waits for the 4.4 MB that it writes in 136 streams, which don't fit the core's cache.

## What is left

- **Bands.** Dealing, joining and encoding a band of rows at a time would keep the table's output in the cache, for about 15% (worked out from the profile). A stencil's pieces must then be finished in their packed order.
- **A walk mispredicts once for each run.** Prefix sums with a table of keys would avoid that, for about a fifth, but the table for a whole window has 1 MB.
- A fifth of the real job's cut is encoding each change twice, for columns and for blocks. Only another format of cuts would change that.
