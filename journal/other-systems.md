# Other systems

In torchstore the bottleneck is work that is repeated for every piece and every reader. These figures are from CPUs over loopback, with torchstore 5a4d5d3 and its fork 395aa69.

| Bottleneck | Evidence | What reshard does |
|---|---|---|
| The controller serialises the whole shard table for each reader | 6.5 s a reader at 256 writers × 2,000 tensors, so about an hour for 512 (extrapolated) | That layout is 264 bytes, cached by hash. |
| One request for each piece | 64,000 pieces take one reader 116 s (upstream) or 366 s (fork) | Parcels span tensors, and one request takes the patches of many extents. |
| Every replica reads from the stores | 64 replicas turn 140 GB into 9 TB | Stores send about one copy for each part of a roster. |

reshard takes these ideas from other planners:

| Source | Idea | Here |
|---|---|---|
| ScaLAPACK `p?gemr2d` | Exchange descriptors once, intersect axis by axis, send packed messages | The planner |
| COSTA | Move many irregular matrices in one round, and transform on the way | Parcels span tensors; casts happen in the copy |
| Edge colouring | A schedule can reach the busiest port's bytes over its rate | The link bound, approached by a rotated order |
| Alpa | Send each slice once, then broadcast among the receivers | The relay |
| ROMIO's two-phase I/O | One aggregator moves a large range and hands out the pieces | Owners and stagers |
| PyTorch Distributed Checkpoint | Cache plans, and give a replicated box to the least loaded rank | Layouts apart from versions |
| Homa, NDP | The receiver decides who may send | Readers pull |
| Hoplite | Broadcast along chains | Not taken: a slow host holds up the rest ([measured](fan-out.md)) |
| DataSpaces | A distributed spatial index | Not needed, since layouts are small |
