# Release 0.7 against its goals

Each set ran three times in turn with 0.6 (1ccae53a), with no warm-up, on a fresh VM with 32 AMD EPYC cores and one disk. A cell has the three runs' medians in order.
Fixes were landing meanwhile, so each set names its commit. [The manual](../docs/reference/performance.md) has the commands.

## Whole versions, at 3f404b18

Each commit ran its own benchmark program, with `--versions 4`. ed3696f is the first working version.

| | `columns`, s | Worst | Pause, s | `bulk`, s | Worst | Pause, s |
|---|---|---|---|---|---|---|
| ed3696f | 2.35, 2.26, 2.26 | 2.39 | 0.20, 0.18, 0.19 | 1.65, 1.73, 1.64 | 4.39 | 0.07, 0.08, 0.07 |
| 0.6 | 2.32, 2.21, 2.27 | 2.43 | 1.55, 1.40, 1.34 | 5.60, 2.00, 1.91 | 6.68 | 0.57, 0.66, 0.57 |
| Now | 1.70, 1.57, 1.52 | 1.71 | 0.62, 0.67, 0.60 | 1.60, 2.12, 2.19 | 4.84 | 0.21, 0.20, 0.19 |
| gloo | 2.24, 2.16, 1.98 | 2.28 | | 0.35, 0.35, 0.38 | 0.38 | |
| Mooncake | 6.78, 8.31, 6.72 | 10.29 | | 0.69, 0.74, 0.65 | 0.75 | |

- `columns` is 1.31 to 1.38 times as fast as gloo. **The goal of 1.8 is missed.**
- `bulk` with TLS, in memory, took 0.78, 0.77 and 0.74 s, against 1.08, 1.07 and 1.06. That is 0.72, and **the goal of 0.45 is missed.**
- `bulk` on the disk is no quicker than in the first working version, whose pauses were also a third as long.

## Sparse syncs and first versions, from wheels of dc72e96c

`real-ranks` has 31 tensors of 32,768 by 1,068 in bf16, from 4 writers to 2 readers of columns, with 2% changed.

| | 0.6 | Now | Goal |
|---|---|---|---|
| `real-ranks`: sync, ms | 257, 243, 277 | 280, 252, 244 | 0.8 of 0.6's: **missed** |
| Its block | 71, 72, 84 | 73, 74, 72 | 0.6: **missed** |
| Its pause | 49, 49, 55 | 32, 30, 31 | 0.6: **just missed**, at 0.63 |
| `real-slice`'s first version, over its bound | 2.29, 1.97, 2.06 | 1.16, 1.17, 1.27 | 1.0: **missed** |
| `halvard-delta`'s | 1.38, 1.28, 1.31 | 0.94, 0.93, 0.88 | 1.0: met |
| 0.02% changed, ms | 119, 95, 108 | 102, 107, 92 | No slower: met |
| 2% | 177, 165, 148 | 132, 175, 143 | Met |
| 10% | 270, 268, 260 | 221, 256, 240 | Met |
| 30% | 318, 335, 308 | 252, 306, 275 | Met |
| Python's reader | 121, 111, 99 | 85, 93, 95 | Met |
| `Subscriber` | 118, 118, 109 | 95, 100, 102 | Met |
| `torch_sync.py` | 423, 412, 417 | 334, 357, 388 | Met |
| JAX | 288, 313, 294 | 264, 291, 293 | Met |
| `small-version` | 9.0, 6.4, 7.7 | 9.8, 8.8, 8.3 | **Slower in each pair**, though the ranges overlap |
| `tiny-tensors` | 173, 167, 176 | 180, 185, 184 | **6% slower** |
| Its block | 8.5, 7.5, 7.9 | 10.5, 12.1, 9.8 | **A third slower** |
| Its pause | 60, 56, 57 | 18, 21, 18 | Met |

`untuned.py get files models one_by_one` prints 20 figures. In none were all three runs slower than all of 0.6's. Neither loss above was traced.

## Engines, from wheels of 1c966833

Six engines ran side by side, each pinned to four or six cores with `OMP_NUM_THREADS=4`. A limit of 160 s for each run cut off many cold starts, so a star marks a run whose weights weren't compared with one.

| | Pause in 0.6, ms | Now | Extra memory now, MB | Its goal: 5% and 100 MB |
|---|---|---|---|---|
| vLLM, 1 GB | 61, 57, 70 | 46, 43, 35 | 133, 142, 125 | 149: met |
| vLLM, 4 GB | 209\*, 191\*, 210\* | 126\*, 110, 126\* | 365, 338, 282 | 301: **missed** in two |
| vLLM, 30,306 tensors | 451\*, 480, 687\* | 57\*, 62, 60\* | 248, 245, 254 | 113: **missed** |
| SGLang, 1 GB | 129, 122, 145 | 41, 42, 51 | 139, 137, 132 | 149: met |
| SGLang, 4 GB | 299\*, 382\*, 355\* | 141\*, 152, 160 | 274, 365, 320 | 301: **missed** in two |
| SGLang, 30,306 tensors | [It didn't load](bugs/long-first-load-counts-as-a-failure.md) | 34\*, 35, 37\* | 250, 251, 248 | 113: **missed** |

- A pause takes 1.2 µs for each small tensor in SGLang and 2.0 in vLLM, against a goal of 5. Every pause is shorter than the engine's own reload.
- The goal of 0.2 CPU-s for each GB in the pause isn't shown, since the script counts a whole update. With its staging, that took 0.46 to 0.61 for each GB of a Llama.
- With `keep`, SGLang's longest gap was 80, 93 and 90 ms, where the pause and a step are 82, 91 and 82. Its first token came after 160, 187 and 165 ms, where the staging, the pause and two steps are 163, 180 and 162. Both are within a tenth of their goals.
  The one run of 0.6 that ended had a gap of 766 ms, and its first token after 1,060. The same script for vLLM never ended within the limit.

**A wasted try.** The six first ran unpinned, at b770b5d7, on the guess that engines are mostly idle. Each took 32 threads, and SGLang's own reload burned over 20 CPU-s for a GB. Those times say nothing.
The memory was 128 to 151 MB for 1 GB, and 316 to 387 MB for 4 GB, so it hardly depends on the threads. All nine runs of vLLM had a cold start's checksums and answers.

## Faults and fleets, from wheels of a30199c7

Four jobs ran side by side, on eight cores each. The VM's cores waited for the host's for 438 s in the new code's first run, for 260 s in 0.6's second, and for under 1 s in the others.
The rows on the leader, the stalls and the small models come from hosts in network namespaces with Python ranks, which checked every read. No read was wrong.

| | 0.6 | Now | Goal |
|---|---|---|---|
| The leader's stalls grow for 18 s | It stays, and the worst syncs take 3.1, 5.2 and 3.1 s | Replaced. Two syncs wait, the worst for 0.54, 0.56 and 0.58 s | At most two: met |
| A reader's node is paused: the worse sync, s | 5.08, 5.06, 5.09 | 1.69, 1.66, 1.65 | 2: met |
| A far site's second read, MB over its link | 18.7, 22.7, 17.8 | 3.9, 3.9, 4.0 | Patches: met |
| Half of a far site is replaced: the worse sync, over the usual | 3.7, 3.4, 4.0 | 1.31, 1.29, 1.30 | 1.3: at the limit |
| Models that cross again, at most | 0.37, 0.39, 0.38 | 0.11, 0.18, 0.16 | 0.2: met |
| A far keeper dies: crossings | 1.36, 1.33, 1.34 | 1.14, 1.09, 1.13 | 1.3: met, and the sync is as quick as usual |
| It is left with a tenth of its link: that sync, over the usual | 2.6, 2.4, 3.0 | 2.1, 2.3, 2.1 | 1.5: **missed**, though met by the next three |
| Its crossings | 1.14, 1.07, 1.30 | 1.17, 1.18, 1.32 | 1.3: **missed** in one |
| 16 hosts all stall for 0.6 s at a time: new connections for each host and sync | 2.3, 2.4, 2.2 | 0.4, 0.1, 0.1 | None: **missed**, and with stalls of 2 s there are 2.1 |
| Those syncs, s | 3.3, 3.5, 3.4 | 3.4, 3.4, 3.3 | Half: **missed** |
| The idle leader's traffic with 128 models, over that with one | 20, 20, 20 | 1.5, 1.6, 1.5 | 2: met |
| Small models' p99 beside a whole sync, s | 1.36, 1.32, 1.65 | 0.68, 1.08, 0.72 | |
| That over their p99 alone | 3.9, 4.1, 6.1 | 1.0, 4.5, 2.3 | 1.5: **missed** |
| One host takes in 1.12 GB whole, with TLS, alone on the VM: GB for each CPU-s of its stager | 1.04, 0.74, 0.89 | 0.84, 0.78, 0.86 | 1.7: **missed** |
| Its readers' CPU-s | 4.6, 4.2, 4.8 | 1.2, 1.2, 1.2 | |

## Counts, at 3f404b18

These are single runs on a busy machine.

- A host whose ranks share a tensor receives 1.02 times the change, where 0.6 received 4.50. The goal of 1.1 is met.
- Among 128 reader hosts and 32 stores, a reader host had 151 connections on average and 209 at most, with 84 peers on average. **The goal of under 150 is missed.**
- A step of 2% is stored in 13% of its bf16 bytes in MXFP4, 19% in NVFP4 and 21% in INT4, so **the goal of a tenth is missed on disk.** A reader receives 3, 5 and 9%.

## A long run, at d621e1d3

`long-run --versions 200` ran three times in turn with 0.6, with no wrong byte. A time limit ended two of 0.6's runs one version early.

| | 0.6 | New |
|---|---|---|
| The median sync, s | 0.252, 0.267, 0.270 | 0.223, 0.233, 0.240 |
| The worst, s | 3.2, 4.4, 4.4 | 0.31, 0.35, 0.33 |
| The most on the disks, in models | 5.7, 6.0, 6.2 | 4.4 each |
| Nodes' CPU-s for each version | 3.7, 3.9, 3.8 | 2.3, 2.4, 2.4 |

The worst is 1.4 to 1.5 times the median, against a goal of two. But the goal has 500 versions, also at 2% and 50%, on disks that need a step for one pass. This disk was quicker, and only 10% ran.

## Not run

`eventful`, `limping-leader`, the idle leader of 2,048 hosts, `fleet_sync.py`, `megatron_bridge.py`, and an engine that starts with weights.
