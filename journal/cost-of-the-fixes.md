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

## With the stores' forecasts

4158d6d9 adds forecasts of room, and removals that wait for polls, among other fixes. It was timed against 0.5 in the same way.

| Workload | Figure | 0.5 | 4158d6d9 |
|---|---|---|---|
| `real-slice` | Sync | 0.511, 0.559, 0.532 | 0.530, 0.504, 0.552 |
| | Worst sync | 0.600, 0.595, 0.570 | 0.548, 0.570, 0.606 |
| | Saved | 5.05, 4.81, 4.94 | 4.98, 5.07, 4.84 |
| | Reader's pause | 0.163, 0.166, 0.162 | 0.175, 0.171, 0.172 |
| | First sync | 8.94, 9.04, 8.92 | 9.41, 9.68, 9.81 |
| | Pause in the first sync | 0.127, 0.111, 0.155 | 0.676, 1.03, 1.71 |
| `halvard-delta` | Sync | 0.943, 0.919, 0.984 | 0.959, 0.952, 0.977 |
| | Worst sync | 1.13, 0.948, 1.10 | 1.05, 1.07, 1.05 |
| | Saved | 0.684, 0.635, 0.752 | 0.657, 0.751, 0.746 |
| | Reader's pause | 0.472, 0.468, 0.481 | 0.465, 0.447, 0.473 |
| | First sync | 7.33, 6.87, 7.23 | 7.28, 7.46, 7.27 |
| | Pause in the first sync | 0.113, 0.326, 0.251 | 0.790, 0.547, 0.851 |

Sparse syncs still take as long as in 0.5. `real-slice`'s first sync takes 8% longer. **A reader's pause in a first sync is three to eight times as long,** a figure that the earlier runs didn't record.
The checks of memory are the likely cause, which wasn't traced.

## With claims on pins

7c11fdd7 adds claims on pins, ordered turns at a reader's memory and a lock for each extent that a writer stores, among other fixes. It was timed against 0.5 in the same way.

| Workload | Figure | 0.5 | 7c11fdd7 |
|---|---|---|---|
| `real-slice` | Sync | 0.487, 0.527, 0.469 | 0.467, 0.512, 0.482 |
| | Worst sync | 0.490, 0.555, 0.508 | 0.524, 0.551, 0.488 |
| | Saved | 4.45, 5.12, 4.51 | 4.54, 4.63, 4.25 |
| | Trainer blocked | 0.106, 0.122, 0.107 | 0.119, 0.127, 0.109 |
| | Reader's pause | 0.135, 0.154, 0.131 | 0.138, 0.143, 0.136 |
| `halvard-delta` | Sync | 0.851, 0.918, 0.876 | 0.903, 0.849, 0.875 |
| | Worst sync | 0.937, 0.987, 0.901 | 0.971, 0.946, 0.989 |
| | Saved | 0.581, 0.573, 0.597 | 0.662, 0.629, 0.681 |
| | Trainer blocked | 0.018, 0.020, 0.019 | 0.022, 0.018, 0.024 |
| | Reader's pause | 0.427, 0.405, 0.438 | 0.462, 0.425, 0.439 |

Sparse syncs take as long as in 0.5. The scale model's saving takes 14% longer, beyond the old range, and its trainer is blocked for 3 ms more.

## With claims that outlive their versions

ecf2a6d2 adds a few checks to each commit and each round of saving, among other fixes. It was timed against 0.5 in the same way. Of `real-slice`, only the last version's line was kept.

| Workload | Figure | 0.5 | ecf2a6d2 |
|---|---|---|---|
| `real-slice` | Sync of version 6 | 0.540, 0.591, 0.478 | 0.495, 0.497, 0.508 |
| `halvard-delta` | Sync | 0.910, 0.911, 0.891 | 0.907, 0.908, 0.964 |
| | Worst sync | 1.04, 1.10, 1.12 | 1.07, 0.938, 1.17 |
| | Saved | 0.551, 0.709, 0.612 | 0.728, 0.619, 0.719 |
| | First sync | 6.73, 6.84, 6.84 | 7.34, 7.25, 7.15 |
| | Pause in the first sync | 0.360, 0.287, 0.322 | 0.842, 0.612, 0.671 |
| `halvard-small` | Sync | 0.280, 0.286, 0.321 | 0.357, 0.357, 0.466 |
| | Reader's pause | 0.043, 0.041, 0.040 | 0.123, 0.124, 0.151 |

Sparse syncs take as long as in 0.5, though the scale model's saving takes 17% longer. A dense sync still takes 25% longer, and its pause three times as long. The third new run, whose cores waited longest for the host's, was the worst.

## An engine's pause

Release 0.5 (2ff2d229) and 834d4ae7 ran in turn, three times each, on one VM of 32 AMD EPYC cores that ran nothing else, though its host had other tenants.
Each had its own release wheel, environment and script, in a network namespace with only loopback. vLLM 0.36.0 and SGLang 1.0.1 ran on CPUs, in bf16, with no requests.

```sh
scripts/stacks run vllm python bench/scripts/fleet_sync.py --model random-135m --rounds 5 --only 'vLLM in bf16'
scripts/stacks run vllm python bench/scripts/fleet_sync.py --model random-135m --rounds 5 --only SGLang
```

Each figure is one run's median of five rounds, in milliseconds, with the worst in brackets. A round before those warms up. A sync moves 5.3 MB.
Joining happens once in a run, and moves 269 MB.

| Engine and path | Figure | 0.5 | With the fixes |
|---|---|---|---|
| vLLM, newest | Pause | 49 (54), 49 (55), 46 (49) | 57 (62), 53 (70), 51 (56) |
| | Staging | 38 (41), 37 (40), 35 (38) | 95 (107), 99 (104), 96 (98) |
| | Sync | 144 (157), 154 (158), 147 (155) | 233 (235), 219 (246), 206 (229) |
| | Trainer blocked | 44 (46), 45 (48), 44 (51) | 50 (58), 48 (55), 51 (55) |
| vLLM, rolling | Pause | 46 (59), 55 (57), 52 (56) | 60 (65), 64 (73), 53 (60) |
| | Staging | 36 (39), 29 (38), 31 (35) | 61 (99), 64 (82), 67 (99) |
| | Sync | 178 (182), 169 (182), 174 (182) | 233 (241), 231 (248), 213 (227) |
| | Trainer blocked | 44 (46), 47 (51), 45 (53) | 50 (58), 53 (59), 46 (56) |
| vLLM, pin | Pause | 43 (57), 51 (57), 45 (55) | 56 (58), 56 (61), 45 (55) |
| | Staging | 63 (68), 67 (71), 67 (73) | 141 (149), 135 (141), 124 (131) |
| | Sync | 660 (670), 670 (705), 663 (729) | 751 (815), 730 (778), 712 (733) |
| | Trainer blocked | 41 (59), 43 (50), 45 (46) | 47 (52), 45 (50), 51 (54) |
| vLLM, joining | Pause | 114, 138, 105 | 830, 189, 121 |
| | Staging | 1288, 1337, 1360 | 1645, 1396, 1408 |
| | Sync | 1408, 1482, 1472 | 2490, 1597, 1542 |
| vLLM's own reload | Pause | 1121 (1166), 1118 (1125), 1053 (1110) | 1185 (1293), 1068 (1112), 1116 (1153) |
| SGLang, newest | Pause | 143 (402), 152 (238), 122 (162) | 270 (464), 266 (281), 181 (208) |
| | Staging | 31 (37), 34 (40), 32 (35) | 99 (103), 98 (110), 97 (99) |
| | Sync | 230 (493), 252 (329), 211 (246) | 429 (626), 430 (445), 341 (361) |
| | Trainer blocked | 42 (48), 43 (49), 42 (44) | 41 (46), 48 (52), 42 (48) |
| SGLang, rolling | Pause | 164 (372), 178 (351), 110 (327) | 441 (609), 462 (535), 331 (422) |
| | Staging | 31 (32), 32 (35), 31 (33) | 99 (106), 96 (104), 96 (98) |
| | Sync | 296 (508), 300 (493), 200 (451) | 628 (791), 650 (739), 484 (638) |
| | Trainer blocked | 44 (47), 41 (45), 37 (42) | 50 (51), 49 (50), 39 (49) |
| SGLang, pin | Pause | 126 (143), 144 (429), 119 (138) | 152 (188), 130 (149), 120 (141) |
| | Staging | 66 (70), 63 (76), 62 (68) | 136 (138), 124 (134), 121 (134) |
| | Sync | 698 (763), 745 (1140), 706 (711) | 847 (920), 778 (905), 766 (778) |
| | Trainer blocked | 46 (50), 44 (49), 41 (48) | 46 (48), 44 (46), 39 (40) |
| SGLang, joining | Pause | 110, 199, 203 | 121, 223, 133 |
| | Staging | 450, 474, 422 | 574, 615, 569 |
| | Sync | 567, 680, 630 | 706, 849, 714 |
| SGLang's own reload | Pause | 79 (84), 221 (281), 75 (120) | 131 (221), 102 (146), 77 (107) |

By the median of the three runs:

- **SGLang's pause grew from 143 to 266 ms on the newest version, and from 164 to 441 ms in a rolling update.** Every new run's median is above every old one's. With a pin, it stayed in the old range.
- **vLLM's pause grew by 4 to 11 ms:** from 49 to 53 on the newest version, 52 to 60 in a rolling update, and 45 to 56 with a pin.
- **Staging, during which the engine serves, takes 33 to 68 ms longer,** or two to three times as long. A sync to the newest version went from 147 to 219 ms in vLLM, and from 230 to 429 ms in SGLang.
- The trainer is blocked for up to 8 ms longer.

No cause was traced, and no fix was timed by itself. SGLang's pause on CPUs [varied from 0.12 to 0.74 s](timing-the-fleet.md) before the fixes too. Since it didn't grow with a pin,
where the load comes later, our guess is that the load competes with the stores for cores, rather than that it has more to do.
The VM's cores waited for the host's for 2.4, 7.4 and 1.6 s in all in the old runs, and for 17.7, 10.8 and 1.6 s in the new ones. That may inflate the first two new runs,
and the one pause of 830 ms. The third pair waited alike, and still shows the longer staging and SGLang's longer pause. In it, vLLM's pause grew by 0 to 5 ms.

FP8, adapters, syncs that a trainer drives, engines with requests in flight or several ranks, larger models and GPUs weren't timed.

## Archiving

The same two commits ran in turn, three times each, on a fresh VM of that kind. The three nodes and SeaweedFS 4.18 shared one ext4 disk, and no link was capped.

```sh
unshare --map-root-user --net python bench/scripts/archive.py --mib 1024 --rounds 1
```

Figures are in seconds. Those with a range are a run's median of four syncs, and the others are single timings.

| Figure | 0.5 | With the fixes |
|---|---|---|
| `curl` uploads 1 GiB | 1.508, 1.340, 1.358 | 1.439, 1.466, 1.453 |
| Archiving a whole version | 4.492, 1.190, 1.186 | 1.104, 1.222, 1.170 |
| Restore | 1.893, 1.299, 1.616 | 1.494, 1.623, 1.577 |
| Sync with no archive | 0.160 (0.148 to 0.166), 0.158 (0.145 to 0.165), 0.190 (0.186 to 0.217) | 0.172 (0.155 to 0.174), 0.147 (0.137 to 0.179), 0.182 (0.177 to 0.185) |
| Sync while every version is archived | 0.165 (0.156 to 0.179), 0.149 (0.147 to 0.162), 0.188 (0.172 to 0.224) | 0.170 (0.166 to 0.221), 0.234 (0.186 to 0.270), 0.199 (0.169 to 0.228) |
| Sync beside a whole upload | 0.181, 0.162, 0.212 | 0.181, 0.215, 0.184 |
| Processor time of the whole run | 158, 120, 138 | 147, 156, 157 |

Archiving a whole version and restoring take as long as before. A sync while every version is archived went from 0.165 to 0.199 s by the median, and processor time
grew by 13%, but in both the ranges overlap.

The reading back itself wasn't timed. The stores read back what a new version rests on, and the script times only the first upload into an empty archive.
How long a later version takes to be archived, and the cost on a slow link, remain unmeasured.

## Not measured

The PyTorch and JAX connectors, whose merged and quantised publishes now go over gloo. The later checks of mirrors and patches, after a vote and between the parts of a read. A pin's read-back, and the sums of a device's host buffers. The survey of a model that TRL gathers, and the samples of a base under a merged adapter.
