# What the fixes of 0.6 cost a sync

## Problem

Several fixes lie on the sync's path: a store keeps each publish's fate, a commit looks at racks, polls confirm their version,
and the catalog remembers more of each model's past. They stay whatever they cost, but the cost had to be known.

## Method

Release 0.5 (2ff2d229) and ec2fee95 ran in turn, three times each, on one VM of 32 AMD EPYC cores that ran nothing else. Both were
release builds at default settings. The few fixes after ec2fee95 weren't timed.

```sh
reshard bench real-slice --link-mbit 2000 --versions 6
reshard bench halvard-delta --link-mbit 375 --versions 6
```

## Figures

Each is one run's median over versions 2 to 6, in seconds, but for the worst and the first sync. No read failed or was wrong.

| Workload | Figure | 0.5 | With the fixes |
|---|---|---|---|
| `real-slice` | Sync | 0.467, 0.500, 0.491 | 0.481, 0.473, 0.487 |
| | Worst sync | 0.530, 0.539, 0.552 | 0.517, 0.500, 0.516 |
| | Saved | 4.21, 4.62, 4.69 | 4.72, 4.57, 4.65 |
| | Trainer blocked | 0.106, 0.110, 0.109 | 0.108, 0.122, 0.108 |
| | Reader's pause | 0.140, 0.143, 0.149 | 0.130, 0.151, 0.133 |
| | First sync | 8.68, 9.16, 8.63 | 8.63, 8.48, 8.24 |
| `halvard-delta` | Sync | 0.876, 0.917, 0.911 | 0.887, 0.890, 0.906 |
| | Worst sync | 1.055, 1.033, 0.987 | 0.954, 0.994, 1.040 |
| | Saved | 0.570, 0.604, 0.655 | 0.682, 0.689, 0.622 |
| | Trainer blocked | 0.020, 0.018, 0.020 | 0.020, 0.021, 0.021 |
| | Reader's pause | 0.443, 0.421, 0.431 | 0.433, 0.466, 0.435 |
| | First sync | 6.78, 6.85, 6.83 | 7.10, 6.80, 6.95 |

A sparse sync takes as long as before. In `halvard-delta`, saving took 13% longer, the first sync 2% and the trainer's block 1 ms, each
by the median, and each just beyond the old range.

## With the checks of memory

6f994197 adds checks of the bytes that have waited in a store's cache or a staging buffer, among other fixes. It was timed against 0.5 in the same way, and with the dense
`reshard bench halvard-small --versions 6` on loopback.

| Workload | Figure | 0.5 | 6f994197 |
|---|---|---|---|
| `real-slice` | Sync | 0.473, 0.504, 0.492 | 0.502, 0.469, 0.528 |
| | Worst sync | 0.513, 0.508, 0.505 | 0.557, 0.504, 0.545 |
| | Saved | 4.75, 4.79, 4.66 | 4.71, 4.79, 4.79 |
| | Reader's pause | 0.123, 0.134, 0.152 | 0.154, 0.145, 0.161 |
| | First sync | 9.37, 8.57, 8.93 | 9.25, 8.62, 9.01 |
| `halvard-delta` | Sync | 0.912, 0.909, 1.01 | 0.881, 0.864, 0.966 |
| | Worst sync | 0.937, 1.01, 1.09 | 0.972, 1.02, 1.06 |
| | Saved | 0.664, 0.619, 0.693 | 0.630, 0.582, 0.721 |
| | Reader's pause | 0.456, 0.436, 0.437 | 0.403, 0.440, 0.442 |
| | First sync | 6.84, 6.86, 6.88 | 7.20, 7.17, 7.21 |
| `halvard-small` | Sync | 0.279, 0.282, 0.304 | 0.353, 0.349, 0.368 |
| | Worst sync | 0.518, 0.517, 0.504 | 0.542, 0.543, 0.634 |
| | Reader's pause | 0.045, 0.038, 0.045 | 0.115, 0.109, 0.121 |

Sparse syncs take about as long as before, though `real-slice`'s pause is 15% longer. **A dense sync takes 25% longer, and its reader's pause 2.6 times as long.** The scale model's first sync takes 5% longer.

## Not measured

The benchmark's ranks are in Rust, so nothing here times the Python connectors or an engine's pause. A follower now asks the catalog once more before
each load, and each of an engine's ranks reads the version's `config.json`.
