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

## Not measured

The benchmark's ranks are in Rust, so nothing here times the Python connectors or an engine's pause. A follower now asks the catalog once more before
each load, and each of an engine's ranks reads the version's `config.json`.
