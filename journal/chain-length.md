# How long a chain is

## The problem

Compaction writes an extent whole after some number of deltas. A short chain writes more, and a long one takes more disk and
is slower to read whole. The targets for a 2% step are 12% of two copies written for a version, and 1.6 times two copies used.

## Measurements

`cargo run --release -p reshard-plan --example chain_length [PERCENT]` makes 64 deltas of one bf16 extent of 32 MiB, with the
steps of the benchmark's `steps` workload. The deltas' sizes and the rebuilding are measured: the best of five, on one core of
a machine that was heavily loaded, from memory and with both checksums. The disk's columns are worked out from the sizes, for
the default retention and averaged over a store's extents. No cluster was run at the other lengths.

| 2% changed, 417 kB a delta | Rebuild, longest chain | Compaction, CPU-s per GB and version | Written | Used |
|---|---|---|---|---|
| 8 | 25 ms | 0.094 | 13.8% | 1.11 |
| 16 | 39 ms | 0.073 | 7.5% | 1.15 |
| **32** | 84 ms | 0.078 | 4.4% | 1.25 |
| 64 | 202 ms | 0.094 | 2.8% | 1.45 |

| 10% changed, 1,581 kB a delta | Rebuild, longest chain | Compaction, CPU-s per GB and version | Written | Used |
|---|---|---|---|---|
| 8 | 22 ms | 0.084 | 17.2% | 1.41 |
| **16** | 41 ms | 0.077 | 11.0% | 1.57 |
| 32 | 112 ms | 0.104 | 7.9% | 1.94 |
| 64 | 304 ms | 0.141 | 6.3% | 2.69 |

A longer chain was expected to save processor time. It doesn't: every delta is applied once whenever it is folded, and that
outweighs the copy of the base. The length only trades the disk's writes against its space and against whole reads.

## The choice

8 misses the target for writes, and 64 is near the one for space. 16 and 32 both meet them. 32 writes 40% less.
A host that joins late would be served faster by 16.

No one length suits both tables. So a chain's period is the largest power of two, from 8 to 32 ([once from 4](room.md#long-deltas)), whose deltas add up to no more
than the extent. That gives the bold rows.

A benchmark of a 280 MB model with 2% changed bore the row out. Versions 2 to 42 wrote 4.2% of two copies on average and
11.4% at worst, and used at most 1.26 times two copies. Version 1 used 1.95 times, since stores this small still prepare spares.

## When, and at which version

| Option | Result |
|---|---|
| When a chain reaches the length | All chains begin together, so one version in 32 rewrites the whole model. |
| When the publish's number and the extent's index agree modulo 32 | A trainer that relaunches for every version always has number 0. |
| **When a delta's count since the last whole put, plus a phase from the index, is a multiple of 32** | The count is in the delta's file, so it survives restarts and hand-overs. |

The phase is the index times the golden ratio, since a store may hold every 32nd index. Of 272 extents, no version marks more
than 17, at any of the strides that the unit test tries.

The new base is the oldest version that is still retained, among the last eight. A base at the newest would leave three
retained versions on the old one, and so two bases for three more versions. The newest is never folded, since it may not be committed.
