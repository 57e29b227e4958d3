# Three versions, timed in turn

## The question and the method

The manual's figures for one machine came from release 0.4.0 with `--trust-disk`. What does a user get at default settings, and has anything become slower?

Two release builds took turns on a fresh VM with 32 AMD EPYC cores and one disk, three runs each, with no warm-up. The VM's host had other tenants. No byte was wrong, no read failed, and no run is left out.

Each cell has the three runs in order. Apart from the first sync, a figure covers a run from its second version on. The reader's pause, the time that the trainer is blocked and the time until a version is saved are medians.

## Against release 0.4.0

The release is 685e5a8. The VM's cores waited for the host's for 50, 51 and 13 s in its runs, and for 32, 20 and 67 s in those of 71393d6c.

| Workload | Commit | Median sync, s | Worst sync, s | Pause, ms | Blocked, ms | Saved, s | First sync, s |
|---|---|---|---|---|---|---|---|
| `real-slice --link-mbit 2000 --versions 6` | 685e5a8 | 1.68, 1.8, 1.77 | 1.93, 2.13, 2.1 | 155, 167, 170 | 103, 109, 117 | | 9.22, 8.01, 9.41 |
| | 71393d6c | 0.514, 0.604, 0.583 | 0.559, 0.7, 0.633 | 136, 159, 150 | 125, 156, 138 | 5.05, 5.9, 5.69 | 9, 9.71, 8.26 |
| `halvard --link-mbit 375 --versions 3` | 685e5a8 | 6.65, 6.73, 6.84 | 6.66, 6.83, 6.96 | 188, 149, 102 | 22.1, 18.3, 29.8 | | 6.92, 6.84, 6.88 |
| | 71393d6c | 6.71, 6.61, 6.7 | 6.73, 6.68, 6.75 | 183, 332, 147 | 26, 19.3, 18.2 | 0.437, 0.348, 0.304 | 6.92, 7.22, 7.03 |
| `bulk --versions 8` | 685e5a8 | 2.85, 1.55, 2.23 | 7.51, 4.17, 7.47 | 103, 100, 111 | 120, 147, 150 | | 1.63, 1.78, 2 |
| | 71393d6c | 1.63, 1.91, 2.63 | 5.83, 2.74, 7.08 | 107, 130, 97.5 | 151, 175, 157 | 1.42, 1.62, 2.39 | 1.57, 2.06, 1.85 |
| `small-version --versions 201` | 685e5a8 | 0.00763, 0.00728, 0.00746 | 0.012, 0.00966, 0.00989 | 0.176, 0.17, 0.175 | 0.234, 0.213, 0.107 | | 0.0246, 0.0244, 0.0232 |
| | 71393d6c | 0.00772, 0.00871, 0.00844 | 0.0117, 0.013, 0.0113 | 0.166, 0.179, 0.176 | 0.224, 0.302, 0.254 | 0.00537, 0.00624, 0.00575 | 0.0269, 0.0278, 0.0433 |
| `tiny-tensors` | 685e5a8 | 0.215, 0.253, 0.217 | 0.253, 0.278, 0.25 | 93.8, 101, 97.3 | 9.12, 9.55, 8.93 | | 0.35, 0.353, 0.337 |
| | 71393d6c | 0.222, 0.211, 0.257 | 0.225, 0.237, 0.281 | 91.2, 97.4, 98.1 | 8.64, 9.33, 8.54 | 0.109, 0.0927, 0.117 | 0.37, 0.44, 0.384 |
| `columns --versions 4` | 685e5a8 | 1.87, 1.93, 1.63 | 1.94, 2.07, 1.76 | 884, 946, 829 | 26.4, 26.2, 19.2 | | 4.97, 2.55, 2.35 |
| | 71393d6c | 1.81, 1.83, 1.89 | 1.91, 1.84, 1.91 | 887, 914, 884 | 29.4, 22.8, 27.6 | 0.609, 0.502, 0.541 | 2.43, 2.88, 2.88 |
| Large ranks | 685e5a8 | 2.08, 2.42, 1.89 | 2.39, 2.64, 2.26 | 96.9, 103, 88.6 | 324, 341, 295 | | 2.18, 2.55, 2.44 |
| | 71393d6c | 0.312, 0.341, 0.313 | 0.48, 0.508, 0.501 | 60.1, 71.6, 60.3 | 84.4, 94.7, 86.4 | 4.9, 4.96, 4.92 | 2.1, 2.26, 2.6 |
| 0% changed | 685e5a8 | 0.724, 0.882, 0.705 | 0.77, 0.906, 0.755 | 13.8, 14.3, 12.5 | 53.9, 51.2, 47.4 | | 1.02, 1.34, 1.1 |
| | 71393d6c | 0.111, 0.104, 0.145 | 0.172, 0.138, 0.179 | 14.9, 12.8, 14 | 48.3, 49.1, 51.9 | 2.85, 2.72, 3.42 | 1.08, 1.25, 1.44 |
| 0.1% changed | 685e5a8 | 0.741, 0.875, 0.749 | 0.759, 0.989, 0.791 | 14.6, 14.1, 13.1 | 50.3, 56.3, 54.9 | | 1, 1.41, 1.14 |
| | 71393d6c | 0.107, 0.121, 0.127 | 0.149, 0.126, 0.178 | 11.9, 13.5, 13.1 | 46.4, 43.3, 55.6 | 2.59, 2.55, 3.12 | 1.12, 1.17, 1.47 |
| 2% changed | 685e5a8 | 0.809, 0.995, 0.796 | 0.846, 1.07, 0.872 | 24.8, 26.1, 20.8 | 64, 74.3, 62.2 | | 0.988, 1.46, 1.13 |
| | 71393d6c | 0.154, 0.131, 0.165 | 0.156, 0.142, 0.186 | 19.1, 18.5, 20.7 | 61, 62.5, 69.7 | 2.41, 2.33, 2.75 | 1.14, 1.16, 1.21 |
| 10% changed | 685e5a8 | 1.06, 1.23, 1.04 | 1.21, 1.25, 1.11 | 29.5, 36.3, 29.9 | 98.4, 118, 99.2 | | 0.943, 1.54, 1.09 |
| | 71393d6c | 0.229, 0.23, 0.263 | 0.273, 0.261, 0.319 | 26.3, 25, 30.8 | 94.1, 88.7, 101 | 2.48, 2.46, 2.99 | 1.11, 1.11, 1.49 |
| 30% changed | 685e5a8 | 1.09, 1.82, 1.25 | 1.25, 1.88, 1.38 | 31.9, 46.6, 37.1 | 109, 131, 110 | | 1.01, 1.32, 1.13 |
| | 71393d6c | 0.304, 0.297, 0.339 | 0.311, 0.333, 0.348 | 30.2, 28.4, 30.1 | 113, 99.7, 113 | 2.76, 2.87, 2.89 | 1.08, 1.1, 1.46 |
| 60% changed | 685e5a8 | 1.2, 1.79, 1.31 | 1.34, 2.01, 1.45 | 34.3, 48.2, 32.9 | 113, 161, 117 | | 0.952, 1.95, 1.35 |
| | 71393d6c | 0.4, 0.439, 0.377 | 0.433, 0.455, 0.411 | 32.9, 30.1, 28.1 | 126, 119, 111 | 2.99, 3.12, 2.82 | 1.06, 1.11, 1.08 |
| Odd and sparse | 685e5a8 | 0.565, 0.658, 0.583 | 0.645, 0.725, 0.676 | 36.3, 37.8, 36.7 | 77, 83.3, 79.8 | | 0.549, 0.851, 0.674 |
| | 71393d6c | 0.187, 0.181, 0.177 | 0.226, 0.218, 0.184 | 31.6, 35.5, 28.5 | 73.3, 78.7, 77.2 | 1.68, 1.61, 1.61 | 0.657, 0.64, 0.606 |
| Odd and whole | 685e5a8 | 0.305, 0.405, 0.383 | 0.33, 0.441, 0.411 | 32.2, 32.6, 36.4 | 12.2, 11.4, 13 | | 0.428, 0.493, 0.439 |
| | 71393d6c | 0.346, 0.335, 0.331 | 0.369, 0.342, 0.354 | 30.2, 28.1, 29.2 | 10.9, 13, 11.7 | 0.238, 0.231, 0.228 | 0.409, 0.435, 0.41 |

- **Large ranks** has 31 tensors of 32,768 by 1,068 in bf16, from 4 writers to 2 readers of columns. Its six steps change 2, 2, 2, 10, 10 and 0%.
- The **shares changed** use [the manual's command](earlier-figures.md#one-machine).
- The two odd workloads were made up for this run, so nothing was tuned to them. Both are `bulk --versions 5` with other tensors and meshes. **Odd and sparse** has 47 tensors of 1,531 by 1,789 in f32, 7 writers and 3 by 5 readers, with 5% changed.
  **Odd and whole** has 3,001 tensors of 97 by 331 in bf16, 19 writers and 5 by 6 readers.

Sparse syncs are 3 to 7 times as fast, since they [don't wait for saving](committed-then-saved.md). Whole syncs have not changed by more than the noise, except the smallest.

### Where the new code is slower

These compare the medians of the three runs. None of the causes was traced.

| Figure | 685e5a8 | 71393d6c | Do the runs' ranges overlap? |
|---|---|---|---|
| `small-version`, median sync | 7.5 ms | 8.4 ms | No |
| `small-version`, worst sync | 9.9 ms | 11.7 ms | Yes |
| `small-version`, first sync | 24 ms | 28 ms | No |
| `small-version`, trainer blocked | 0.21 ms | 0.25 ms | Yes |
| `real-slice`, trainer blocked | 109 ms | 138 ms | No |
| `tiny-tensors`, first sync | 0.35 s | 0.38 s | No |
| `halvard`, reader's pause | 149 ms | 183 ms | Yes |
| `columns`, first sync | 2.55 s | 2.88 s | Yes |
| 0% changed, first sync | 1.10 s | 1.25 s | Yes |

Every other loss is under 10%, with ranges that overlap.

A sparse version is also saved later. The release had saved it before the sync ended, which took 1.8 s on `real-slice`, and now saving ends after 5.7 s. These runs have no pause between versions.

### `bulk` has slow syncs in both

| Commit | Each run's syncs, from version 2 to 8, s |
|---|---|
| 685e5a8 | 1.48, 1.35, 2.82, 7.51, 2.85, 3.63, 4.42 |
| 71393d6c | 1.74, 1.63, 1.42, 1.60, 1.29, 5.83, 4.73 |
| 685e5a8 | 1.59, 1.50, 2.28, 4.17, 1.44, 1.55, 1.37 |
| 71393d6c | 2.00, 1.86, 1.91, 1.67, 1.71, 2.45, 2.74 |
| 685e5a8 | 1.83, 1.88, 2.23, 7.47, 2.90, 2.98, 1.79 |
| 71393d6c | 1.99, 1.83, 2.63, 7.08, 2.49, 5.10, 3.36 |

So an earlier run's single sync of 6.16 s was nothing new. Each version writes 3.4 GB to the one virtual disk, and no sync over 3 s came before the fifth. That suggests the disk, which was not measured alone.

## Against the first working version

That version is ed3696f. It took turns with 544b6e43, which has two small fixes more than 71393d6c, on another VM. The cores waited for 294, 123 and 63 s in the old code's runs, and for 121, 13 and at most 75 s in the new code's.
These runs were short, so the table has every version, with semicolons between runs. Each commit ran its own benchmark program and its own copy of the workload.

| Workload | Commit | First sync, s | Later syncs, s | Their pauses, ms | Trainer blocked in them, ms |
|---|---|---|---|---|---|
| `halvard-delta --link-mbit 375 --versions 3` | ed3696f | 14.2; 10.5; 10.2 | 10.1, 10.4; 9.93, 10.0; 10.1, 9.99 | 31, 14; 85, 15; 58, 12 | 16, 23; 22, 4; 14, 35 |
| | 544b6e43 | 7.80; 6.95; 6.89 | 1.53, 2.01; 1.05, 1.04; 1.23, 1.10 | 735, 926; 443, 498; 527, 483 | 21, 33; 23, 33; 49, 22 |
| `columns --versions 2` | ed3696f | 3.63; 2.87; 2.80 | 2.99; 2.85; 2.74 | 262; 326; 360 | 17; 24; 15 |
| | 544b6e43 | 3.64; 2.62; 2.01 | 1.90; 1.67; 1.55 | 799; 797; 752 | 23; 25; 27 |
| `bulk --versions 2` | ed3696f | 2.04; 1.93; 1.92 | 1.68; 1.85; 1.65 | 78; 104; 89 | 63; 52; 49 |
| | 544b6e43 | 1.91; 1.57; 1.65 | 1.93; 1.69; 1.54 | 188; 128; 128 | 101; 106; 96 |

The sparse sync is about 9 times as fast, `columns` 1.7 times, and `bulk` no faster. **On all three, the slowest reader pauses longer and the trainer is blocked longer.**
On the first two, 512 readers share 32 cores, so a shorter sync may make more of them apply at once. That guess was not tested. `halvard` did not run here, but the first version of `halvard-delta` is the same whole sync.
