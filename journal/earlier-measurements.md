# Measurements of releases 0.1.0 and 0.2.0

These stood in the manual until release 0.3.0 replaced the data path. Then, every version was stored whole, a stager kept two
buffers, and deltas were made between parcels ([deltas.md](deltas.md)). They are kept as the mark to compare with, and for the
reasons behind each miss. [The manual](../docs/reference/performance.md) has the current figures.

**Sync time** runs from the first `publish` call until the slowest reader has the version in its own arrays. The **link
bound** is the most bytes that one host must receive, over its link's rate.

The main job is 140 GB from 256 writers to 512 readers, on 96 hosts with 200 Gbit/s links. Its scale model, `halvard`,
divides bytes and link rates by 534, and keeps every count and the bound. [The benchmark](../bench/benchmark.md) runs it with a
process for each rank and links capped by the kernel.

No run had a wrong byte or a failed read. Unless it says otherwise, a figure covers the versions after the first in three
runs, and a pair is the median and the worst.

## Separate machines

These runs had 32 trainer VMs with 4 cores and 16 GiB, and 64 or 128 reader VMs with 2 cores and 8 GiB. Their network is a
mesh of tunnels that use those cores, with 60,000-byte packets, and their processors may differ by a factor of 2. All used
TLS and two synced copies, at commit `74696e9` unless another is named. [The journal](scale.md) explains the
misses.

```sh
reshard bench halvard --machines LIST --machine INDEX --bound-mbit 375 --json    # on every machine
```

### The main job's fan-out

Each of 96 hosts had a machine, capped at 375 Mbit/s, so the bound is 5.59 s. The baseline, commit ed3696f, in which each reader pulls
its own view from the stores after the commit, ran in turn with the later code.

| Sync, s | Baseline | `74696e9` | Target |
|---|---|---|---|
| `halvard` | 10.38, 10.51 | **7.09, 7.50: missed** | 6.99, or 1.25 × the bound |
| `halvard-delta`, with 2% changed | 10.34, 10.42 | 0.42, 0.98 | 6.99 |
| First version of `halvard` | 10.45, 11.46 | 7.46, 7.63 | |

`halvard` takes 1.27 times the bound. A plain TCP flow gets about 92% of these links' cap, and against that rate it is 1.17.

`bench/scripts/peak-faults.json` has the faults, and a `changed_fraction` of 0.02 gives the second column. Each lasts 12 s.

| Commit to the slowest healthy reader, s (target 10) | `halvard` | With 2% changed |
|---|---|---|
| A store is killed with half the bytes stored (with deltas, it struck once all were) | 6.44, 6.50 | 0.37, 0.63 |
| A store is killed as readers begin | 6.21, 6.25 | 0.39, 0.41 |
| A reader host's node is paused halfway | 6.71, 6.93 | 0.75, 0.81 |

The paused node's own readers took up to 14.2 s from the publish.

### 140 GB

`reshard bench disjoint-full --no-delta --no-room-check`, once, on the same 96 machines with no cap: 256 writers, 512 readers
and two versions, with all 280 GB checked.

| | First version | Second |
|---|---|---|
| Sync, s | 40.5 | 37.7 |
| Commit to the last reader, s | 0.90 | 0.73 |
| Trainer blocked, and a reader's pause, s | 0.36, 0.82 | 0.63, 0.55 |

Each trainer machine writes 8.75 GB and sends as much. The second sync took **1.03 times the disks' bound** and 1.26 times the
links', as measured just before the run:

| Measured without reshard | Rate, MB/s | Bound |
|---|---|---|
| Writing and syncing a new file of 2.2 GB, on all 32 at once | 202 to 316, median 240 | 36.5 s at the median, 43.3 s at the slowest |
| Plain TCP from all 32 to all 64, as each trainer sent | About 290 | 30 s |

The disk probe wrote through the page cache, and these VMs touch new memory at about the same rate. So the disks may be faster
than it shows.

| Peak memory, GB | The machine, least to most | Its node, at most | One of its 8 ranks, at most |
|---|---|---|---|
| Trainers, each with 4.4 GB of weights | 13.9 to 14.1 | 4.67 | 1.11 |
| Readers, each with 2.2 GB of arrays | 4.65 to 4.82 | 2.23 | 2.49, with the node's buffer |

### The design target

`reshard bench moe --bound-mbit 54`: 1,024 writers, 250,000 tensors, 4,096 readers and 640 hosts, on 160 machines. Four
hosts shared each machine and its link of 4 × 54 Mbit/s, so the bound is 5.03 s. Two of the three runs had commit `da9499f`,
which gave up on a host's last pulls sooner; their times are alike.

| | Measured | Target |
|---|---|---|
| Opening all writers, which seals the layout, s | 1.36, 1.40 | 10 |
| Sync, s | **6.46, 6.69: missed** | 6.29, or 1.25 × the bound |
| The leader's cores: its CPU time for a version, over the sync time | 0.41, 0.42 | 0.5 |
| First version's sync, s | 10.46, 11.24 | |
| Catalog bytes a version, MB | 1.25, 3.07 | |

The leader is also a store. In the first version, opening included, it used up to 5.8 CPU-seconds, and its memory peaked at
about 0.7 GB.

### More hosts

`bench/scripts/more-hosts.json` at 100 Mbit/s, with the number of hosts first in its readers' `mesh`. The bound is 5.24 s.
Each row is one run at commit `da9499f`. Up to 128, every host had a machine; 512 shared machines and links four at a time.

| Reader hosts | Sync of each later version, s |
|---|---|
| 8 | 6.07, 6.29, 6.33, 6.44 |
| 32 | 6.96, 6.86, 6.84, 6.85 |
| 128 | 7.24, 7.01, 7.20, 7.19 |
| 512 | 7.31, 7.07, 6.83, 7.02 |

![Sync time against the number of reader hosts](performance-hosts.png)

Sync time rises by 14% up to 128 hosts, and no further. The commit does keep growing, from 0.6 s to 2.4 s, because hosts that
pull ahead fill the stores' links.

## One machine

The runs in this section ran on a 32-core AMD EPYC VM with 125 GiB and one virtual disk, idle unless it is called busy.

```sh
cargo build --release
sudo target/release/reshard bench halvard --link-mbit 375 --versions 3
sudo python3 bench/scripts/capped.py target/release/reshard    # one run of each case, and a line for each
```

### Capped links

`reshard bench CASE --link-mbit 375 --versions 3`, with TLS, checksums and two synced copies. The first two rows are from commit
`e993482`, and the others from `74696e9`.

| Case | Bound, s | Sync, s | Median over bound | Target | First version, s |
|---|---|---|---|---|---|
| `halvard` | 5.59 | 6.50, **8.95** | 1.16 | 1.2 | 6.98, **12.42** |
| `columns` | 5.59 | 6.59, **10.97** | 1.18 | 1.2 | 6.94, 7.22 |
| `llama70b` | 2.94 | 3.43, **3.94** | 1.17 | 1.2 | 3.68, 3.85 |
| `halvard --stores 4` | 5.59 | 7.45, 7.59 | 1.33 | 1.4 | 7.48, 7.52 |
| `hot-shard --no-stagers` | 5.73 | 5.92, 5.92 | 1.03 | 1.25 | 6.02, 6.06 |

![Each case's sync time against its link bound and its target](performance-bounds.png)

- **The first two versions can be slow**, since each takes a new buffer on every host. The 8.95, 10.97 and 12.42 s came in the
  first round on a new VM, where one machine touches all 64 hosts' memory for the first time. The next worst in those rows is
  6.68 s. A first version's target is 1.5 times the bound.
- With four stores the commit takes 3.0 s, against 0.3 s with 32.
- `hot-shard` has 512 readers pull 1 MiB from two stores. Its bound is that of those stores' links, not the report's.

| The same runs of `halvard` | Measured | Limit |
|---|---|---|
| Commit to the last reader, s | 6.22, 8.62 | 10 |
| The same, first version | 6.43, **11.94** | 10 |
| Bytes received over bytes needed | 1.002, 1.002 | 1.03 |
| Models' worth that stores send (the baseline: 48) | 2.0, 2.15 | 2.5 |
| Catalog messages | 1637, 1734 | 2000 |
| Catalog bytes, MB | 0.12, 0.14 | 2 |
| The same, first version | 0.52, 0.73 | 16 |
| Trainer blocked, ms | 22, 36 | |
| Reader's pause, ms | 37, 51 | |
| A stager's peak memory, MB | 572, 588 | 591: two versions and 64 MiB |

The figures below are from release 0.1.0, unless they name a commit. In it, TLS made `halvard` 2% slower than `--plain`. In one
uncapped run of `disjoint`, where no two hosts want the same bytes, hosts received 1.001 times what they needed.

`reshard plan halvard-full` plans the 140 GB job in 0.12, 0.13 s (limit 1 s). One reader's plan takes 1.41, 1.45 ms and
0.41, 0.42 MB (limits 10 ms and 2 MB).

### Deltas

`halvard-delta` at 375 Mbit/s, with other values of `changed_fraction`. The row for 100% is `halvard`'s. It and 2% have
three runs, and the others two runs of one later version: `bench/scripts/capped.py RESHARD changed-0.1`, and so on.

| Changed | Sync, s | Received, of the bytes needed | Target |
|---|---|---|---|
| 0.1% | 1.02, 1.07 | 0.4% | |
| 2% | 1.01, 1.05 | 3.1% | 1.40 s and 5% |
| 10% | 1.50, 1.51 | 15.1% | |
| 30% | 3.13, 3.14 | 45.1% | |
| 50% | 6.42, 6.49 | 100.2% | |
| 100% | 6.39, 6.73 | 100.2% | |

![Sync time against the share of elements that changed](performance-deltas.png)

At 2% and below, the links no longer decide: `halvard` takes as long with no cap. A parcel goes in full once its delta
would be over half its size.
[Real training steps](#what-a-training-step-sends) changed 0.15 to 1.8% of a model.

When everything changes, deltas should cost at most 3%:

| `halvard` | Default, s | `--no-delta`, s | Cost | First versions' medians, s |
|---|---|---|---|---|
| At 375 Mbit/s | 6.39, 6.73 | 6.43, 6.50 | None | 7.77 against 6.74 |
| Uncapped, `--versions 4` | 1.06, 1.14 | 1.01, 1.07 | **4.7%: missed** | 2.22 against 1.37 |

The uncapped ranges overlap, since each begins under 0.96 s. With `--no-delta` a stager peaks at only 300 MB.

### Uncapped, against peers

Over loopback without TLS, at commit `0d83487`. A peer's time is its publish and its slowest fetch, without setup or
planning. [The journal](uncapped-speed.md) has each run, the profile and the reasons for the misses.

| Case | reshard, s | Compared with | Its median, s | Ratio | Target |
|---|---|---|---|---|---|
| `reshard bench columns` | 1.19, 1.68 | Hand-planned gloo | 2.53 | 2.1 × faster | 2 × |
| | | Mooncake, one run | 8.8 | **7.4 × faster: missed** | 10 × |
| `reshard bench bulk --durability memory` | 0.42, 0.53 | Mooncake | 0.79 | **1.9 × faster: missed** | 2 × |
| Trainer blocked in `bulk`, median | 0.058 | `bench/scripts/memcpy.py` | 0.070 | 0.8 × as long | 1.5 × |
| Reader's pause in `bulk`, median | 0.102 | The same | 0.104 | 1.0 × as long | 1.5 × |

At `74696e9` the second version of `columns` takes 3.3 s, because it follows the first at once and waits for its buffer.
The first is faster by as much ([why](scale.md#the-second-buffer)).

[PyTorch](#sync-time) has a comparison with distributed checkpoints.

### Other workloads

One 4 KiB tensor on three nodes (`reshard bench small-version --versions 201 --stores 3 --no-stagers`) goes from publish to
read in a median of 4.6 ms, at commit `74696e9`. The 99th percentile is 5.4, 5.5 ms, for a target of 10. On a busy machine it
was 22 ms.

[Untuned workloads](../bench/README.md#untuned-workloads) with small models and four stores, at 375 Mbit/s and the earlier commit
`1a9d27e` (`bench/scripts/workloads.py`):

| Workload | Bound, s | Range of sync times, s | |
|---|---|---|---|
| `late-readers` | 1.43 | 1.70 to 1.83 | |
| `tiny-tensors` | 1.09 | 1.31 to 1.43 | |
| `many-groups` | 1.43 | 2.72 to 2.98 | The stores' links decide. Since stores cut narrow columns, one run took 3.5 s. |
| `hot-tensors` | 0.72 | 1.76 to 1.93 | One writer host's link decides. |
| `overlapping` | 1.35 | 4.63 to 5.10 | **The worst gap:** only hosts with equal demands relay to each other. |

Repair and a slow reader may slow the others by 10%, and neither shows in `disturbed`. A group that begins to lag does
slow them, by about 30% for that one version. [The journal](untuned-workloads.md) has those runs, and times for
`get`, `import`, `export` and several models at once.

### Faults

`reshard bench halvard-faults --link-mbit 375`, one run at commit `74696e9` on a busy machine. The times are those of the readers on hosts that
the fault didn't hit. The target is 7.83 s, which is 1.4 times the bound, or 8.59 s when the leader dies. All meet it.

| Phase | Fault, and `healthy_sync_s` |
|---|---|
| Publish | A store is killed 6.54, paused 6.84, slow 6.43. The leader is killed 7.68. |
| Fetch | A store is wiped 6.46, paused 6.42, cut off 6.49, slow 6.43. |
| Fetch | A reader host is slow 6.49. Its node is killed 6.35, paused 6.22. |

The slow reader host itself took 19.8 s, or 1.04 times its own bound (target 1.2). The paused node's readers took 10.2 s.
In another run, a store's extents had two copies again 21.3 s after it was killed for good (`bench/scripts/repair.py`).

## At 200 Gbit/s

The scale model shrinks the work of processors, memory and disks along with the bytes, so it doesn't show that a real host
keeps up. **Nothing has run on such links.** The 140 GB run above had about 2.3 Gbit/s from each trainer.

**Measured:** CPU-seconds per GB on `bulk --durability memory`, over loopback, with no network card to help.

| Hop | Per GB of | Plain | TLS |
|---|---|---|---|
| Writer | The model | 0.88 | 1.76 |
| Stores | The model | 1.91 | 3.25 |
| Stager that relays half | What it receives | 0.66 | 1.41 |
| Stager that relays all, in `columns` | What it receives | 1.16 | not run |
| Reader | Its view | 0.35 | 0.37 |

**Measured:** with three views of the full 17.5 GB (`bench/scripts/full-views.json`, one version), `apply` pauses a reader for
2.03, 2.05 s, on four threads.

**Extrapolated:** to stage at 200 Gbit/s, a reader host needs 16 to 29 cores, or at least 35 with TLS. Each of 32 trainer
hosts spends 12 CPU-seconds a version, or 22 with TLS, and its disk must take 1.6 GB/s. The pause comes on top of the
5.6 s that the links need, so a sync of the full job would take about 8 s or more.

## Sizing, as it was worked out

For a model of 140 GB on these hosts, with the default of 4 retained versions. The figures are worked out from
`reshard plan halvard-full`, not measured at this size. Run `reshard plan` on a workload like yours.

| Where | Needs | Why |
|---|---|---|
| Inference host, `--stage-memory` | 280 GB | Twice what the host's readers want together, here the whole model: the next version, and the base of its deltas. With `--no-delta`, 140 GB. |
| Trainer host, in its ranks | 4.4 GB | One snapshot of the host's boxes, and the deltas of one publish. |
| Store, `--store-memory` | 27 GB | Each of 32 stores gets 8.75 GB a version. It keeps the newest two in memory, and room for the next. |
| Store, `--disk` | 53 GB, and 8.75 GB for each pin | The retained versions, the one being published and one that a reader still holds. |
| Store's disk | 2 GB/s, synced | To write 8.75 GB within the 5.6 s that the links take. If it is slower, use more stores or `durability = "memory"`. |
| Voter | A disk that syncs in milliseconds | Every commit and hold waits for it. The log holds no tensor bytes. |
| Links | 200 Gbit/s | An inference host receives 140 GB in 5.6 s, and relays nearly as much. |
| Cores for TLS | About 19 more on each inference host | At that rate, from its [cost per GB](#the-cost-of-tls). On a fabric that you trust, use `init --plain`. |

The memory budgets default to a half (staging) and a quarter (store) of the cgroup's limit, or of the machine. So an
inference host with less than 560 GB needs `stage_memory` set. A store with less memory than its share serves from its
disk, and holds writers back while its memory is taken by extents that are still arriving, for up to 120 s each.

## Python

`python bench/scripts/python_calls.py`, on a 32-core VM at a load average of 170 to 280. These are CPU times, since the load
made wall times up to 5 times longer. The tensors are 4 × 4, so `apply` shows the cost of checking them.

| Tensors | Open a reader, NumPy | torch | `apply`, NumPy | torch |
|---|---|---|---|---|
| 2,000 | 10 ms | 18 ms | 0.3 ms | 5 ms |
| 250,000 | 1.6 s | 1.8 s | 0.12 s | 0.26 s |

With 256 Python writers and 512 Python readers, versions after the first sync in a median of 6.42 s (worst 6.55), against
6.57 s (worst 6.71) with the Rust ranks. That is two runs of each, alternately, on the same VM when nearly idle:

```sh
sudo reshard bench halvard --link-mbit 375 --rank-command "$(which python) $PWD/bench/scripts/python_rank.py"
```

## PyTorch

All were taken on a 32-core AMD EPYC machine with torch 2.16, a three-node cluster on loopback and disk durability.

### Sync time

`python bench/scripts/torch_sync.py`: 32 writers hold rows of 2,000 bf16 tensors of 256 × 256, and 32 readers in replicas of
8 take columns. Every byte is checked.

| | Sync time | Trainer blocked |
|---|---|---|
| `reshard.torch`, median of 3 versions, before and after the run below | 0.75 s, 0.38 s | 0.29 s, 0.08 s |
| `dcp.save` and `dcp.load` through `/dev/shm`, plan caching on, no fsync, one version after a warm-up | 162 s | 27 s |

The machine was busy with other work (load average 120 to 250), which slowed both. The first version, which plans and
allocates, took 1.4 and 2.3 s against 193 s.

### What a training step sends

`python bench/scripts/training_deltas.py`: SmolLM2-135M-Instruct trains in fp32 with Adam for 20 steps of 256 tokens, and
publishes 269 MB of bf16 after each. "Received" is every TCP byte that one reader got for the version. The figures are
medians of steps 11 to 20.

| Learning rate | fp32 weights at the start | Elements changed | Received | Share of the model | At step 1: changed, received |
|---|---|---|---|---|---|
| 1e-6 | as loaded (`--as-loaded`) | 0.15% | 1.37 MB | 0.51% | 0.22%, 0.58% |
| 1e-6 | random low bits | 0.25% | 1.59 MB | 0.59% | 0.69%, 0.96% |
| 1e-5 | as loaded | 1.49% | 4.51 MB | 1.68% | 1.89%, 2.04% |
| 1e-5 | random low bits | 1.77% | 5.17 MB | 1.92% | 4.82%, 4.89% |

A bf16 checkpoint starts every fp32 weight as far from a rounding boundary as it can be. Random low bits, which leave the
bf16 values as they are, stand in for a run that has gone on for long.

## Import and export

These are from the test in [real_model.rs](../crates/cli/tests/real_model.rs). An export of 4 GiB peaked at 215 MiB
of memory.

GPT-2 (160 tensors, 548 MB) came back equal in three runs. The three nodes and all ranks shared 32 AMD EPYC cores with
other work, at a load average of about 120, so an idle machine should be faster.

| Step | Seconds, in each run |
|---|---|
| `import`, until two copies are on disk | 1.32, 0.68, 0.57 |
| 4 column readers fetch and compare | 0.67, 0.71, 0.92 |
| 6 block readers (2 × 3) fetch and compare | 0.60, 0.71, 0.73 |
| 8 row ranks open, publish and commit | 0.79, 0.89, 1.74 |
| `export`, until the file is synced | 0.32, 0.51, 0.68 |

## Chaos

Release builds, as root, on a 32-core Linux machine that was busy with other work. No run had a violation.
"Recovery" is the longest wait, after faults were undone, until every client had succeeded and every copy was back.

| `reshard chaos` | Disks | Faults | Versions | Reads checked | Recovery |
|---|---|---|---|---|---|
| `--seed 2027 --seconds 1800` | virtual disk | 397 | 34,717 | 128,901 | 32.3 s |
| `--seed 2031 --seconds 900`, on release 0.2.0's code | virtual disk | 211 | 17,443 | 63,779 | 13.8 s |
| `--seed 2032 --seconds 900`, on release 0.2.0's code | virtual disk | 212 | 18,104 | 67,168 | 30.9 s |
| `--seed 11 --seconds 900` | virtual disk | 186 | 13,468 | 53,746 | 31.9 s |
| `--seed 34 --seconds 840 --voters 3` | tmpfs | 154 | 13,293 | 50,779 | 32.8 s |
| `--seed 32 --seconds 900 --voters 3`, all kinds but `roll-back` | tmpfs | 179 | 13,043 | 50,971 | 30.4 s |

The [modes for separate machines](../testing/README.md#on-separate-machines) ran for 846 s on 12 VMs of one core each, with TLS and release 0.2.0's code:
five voters that store, three more stores, three stagers and a machine with no node. The record has 13,969 versions, 54,339
reads and seven surveys, and no violation with `--skew-ms 50`. The clocks were at most 39 ms apart. The checker refused each of
six copies with one entry spoiled. The longest time with no commit at all was 8.4 s, around faults that left no quorum.

| Faults | Detail |
|---|---|
| 15 partitions | Four were one-way, and one left no quorum. Some put the leader on the small side, with clients. |
| 15 power losses | Each dropped the writes that weren't synced. Some hit all servers at once, with a survey before the restart. |
| 5 pauses, 4 kills and a clean stop | The leader was paused twice and killed three times. |
| Bad links, slow disks and clock jumps | Twice packets were lost and delayed, and twice disks were capped. Once seven clocks moved. |
| 2 machines destroyed and replaced | The founding voter. Then a store, with the other stores' power cut before repair. |

Wipes, roll-backs, flipped bits, full disks and writer groups that span hosts are only in the runs on one machine. No record has a
cohort that is large enough to be split; the benchmark has checked every byte of one under faults.

## Fuzzing

Eighteen minutes of each, in two runs, found nothing. They ran on a busy 32-core AMD EPYC machine, so they got less
CPU time than that. Inputs were at most 4 KiB, and there is no address sanitizer on the stable toolchain.

| Target | Covers | Inputs, millions | CPU seconds |
|---|---|---|---|
| `url` | URLs, credentials and status tokens | 30.4 | 599 |
| `handshake` | The handshake, on both sides | 4.3 | 610 |
| `frames` | Frames after it | 1.6 | 610 |
| `catalog` | Series of catalog requests, through the real leader | 5.5 | 417 |
| `data` | Requests to stores and stagers; decoded, not served | 25.7 | 437 |
| `declaration` | Declarations, sealed into a layout and planned | 6.5 | 443 |
| `layout` | Layouts, and plans against them | 14.7 | 608 |
| `demand` | Demands, their unions and plans | 9.1 | 449 |
| `gather` | Gathers, against a loop over single bytes | 1.6 | 609 |
| `delta` | Parcel deltas, which are gone, and their round trip | 43.3 | 465 |
| `stencil` | Stencils, and their cuts against a loop over lanes; one run of two minutes | 4.3 | |
| `cut` | Cuts, patched and undone; one run of two minutes | 16.8 | |
| `extent` | Extent files | 8.9 | 450 |
| `workload` | Workload files | 12.7 | 610 |

## The cost of TLS

This is the CPU time of sender and receiver together, for 4 MiB messages over loopback, in two runs on one core of a busy 32-core Xeon virtual machine with AVX-512:

| | TCP | TCP with TLS | Unix socket |
|---|---|---|---|
| CPU-seconds per GB | 0.35 to 0.42 | 0.82 to 0.86 | 0.40 to 0.41 |

```sh
taskset -c 0 cargo run --release -p reshard-net --example measure
```
