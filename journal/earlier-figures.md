# The manual's figures from before 0.7

These were on the page of performance, and are of releases 0.4 to 0.6 or of early work on 0.7. [The manual](../docs/reference/performance.md) has the current ones.

## The worst sync of a long run

The workload `eventful` changes 0.2 to 10% of a 67 MB model in each version, with one fault at a time. Its readers are beside the trainer, 40 ms away and 150 ms away. The model is small, so the times show waits and round trips.
Its 300 versions ran once on a VM with 32 cores, built with `cargo build --release --workspace`. The times leave out new readers, and the hosts that a fault hit.

```sh
reshard bench eventful --link-mbit 1000 --upgrade-command "env RESHARD_PRETEND_NEXT_RELEASE=1 reshard"
```

| Event | Versions | Median, s | Worst, s | Worst beside the trainer, s |
|---|---|---|---|---|
| Undisturbed | 193 | 0.61 | 1.07 | 0.13 |
| The version after a fault | 23 | 0.65 | 1.08 | 0.14 |
| A replica is replaced at each site | 50 | 1.70 | 2.32 | 0.64 |
| A store or a stager is killed, or a store loses its disk | 7 | | 0.76 | 0.18 |
| A rack is killed | 3 | | 1.67 | 1.13 |
| A store is paused | 2 | | 1.35 | 1.35 |
| A rack is paused | 2 | | 2.37 | 2.37 |
| The leader is killed | 2 | | 2.27 | 1.13 |
| The leader is paused | 3 | | 2.73 | 1.79 |
| The trainer is relaunched | 2 | | 0.93 | 0.11 |
| The trainer is relaunched with another mesh | 2 | | 1.66 | 0.10 |
| Every node is upgraded in turn | 10 | 1.22 | 2.42 | 0.24 |
| All but the first version | 299 | 0.64 | 2.73 | 2.37 |

The 99th percentile is 2.51 s. With the hosts that a fault hit, the worst sync took 4.0 s, when replicas were replaced. The journal [traces the worst syncs](the-worst-sync.md).

**"Fleets with unequal demands" and "The kernels" below date from release 0.4.0.**

## Engines

`scripts/stacks run vllm python bench/scripts/live_weights.py vllm --model 1g --rounds 4` has one rank follow a Llama of 981 MB, of which each step changes 2%. It ran three times on 32 AMD EPYC cores.

| Live weights | Pause, ms | The worst pause, ms | Extra memory, MB | The first pause, s |
|---|---|---|---|---|
| vLLM | 29 to 32 | 34 | 267 to 273 | 3.4 to 3.5 |
| SGLang | 32 to 34 | 39 | 240 to 248 | 3.5 to 3.7 |

`scripts/stacks run vllm python bench/scripts/fleet_sync.py --model random-135m --rounds 7` runs a trainer, three nodes and one following engine on CPUs, here on 32 AMD EPYC cores.
The model has SmolLM2-135M's shape and random weights, of which each step changes 2%. The engine's own reload reads a checkpoint that is already in `/dev/shm`. Times are the median of seven rounds, with the worst in brackets.

| Replica | Sync, s | Pause, s | MB | Own reload, s | Its MB |
|---|---|---|---|---|---|
| vLLM in bf16 | 0.17 (0.18) | 0.066 (0.074) | 5.3 | 1.08 (1.15) | 269 |
| The same, following a pin | 0.69 (0.73) | 0.056 (0.069) | 5.3 | | |
| vLLM in `fp8-channel` | 0.47 (0.54) | 0.074 (0.099) | 3.9 | 1.12 (1.15) | 164 |
| SGLang in bf16 | 0.22 (0.50) | 0.12 (0.39) | 5.3 | 0.21 (0.28) | 269 |
| The same, in a rolling update | 0.81 (0.85) | 0.67 (0.74) | 5.3 | | |
| A LoRA in vLLM, which comes whole | 0.31 (0.36) | Part of a call of 0.24 (0.28) | 19.6 | 0.046 (0.056) | 19.6 |
| A JAX tree, by `bench/scripts/jax_trees.py`, beside Orbax | 0.49 (0.52) | None; `fetch` takes 0.40 (0.41) | 12.2 | 0.68 (0.75) | 1,074 |

These figures are of release 0.5, and [0.6's checks add to them](cost-of-the-fixes.md#an-engines-pause), most of all in SGLang. The FP8 and LoRA rows are older than one change to each of those paths. The journal has [every path](timing-the-fleet.md), and [gloo, Mooncake and torch's checkpoints](timing-the-fleet.md#other-systems-on-that-vm) on the same machine.

## A spilled version

Eight column readers on one host took 2.17 GB through a spill file that fit in the page cache. With all processes on 4 AMD EPYC cores, they paused for 0.52 to 0.63 s in three runs ([the method](sorted-spills.md#measured)).

## A rolling upgrade

On one machine of 32 cores, with 24 hosts in namespaces on links of 50 Mbit/s, a sparse sync took 0.17 s and a whole one 12 s. While eight voters and stores were each stopped for 5 s and
started as another release, the worst sync of three runs took 0.30 s. While all 16 stagers restarted together, the worst took 0.34 s ([the runs](rolling-upgrades.md#what-a-roll-costs)).

## The catalog at scale

One VM of 32 cores ran 3 voters, 32 stores and 2,048 reader hosts as processes in network namespaces, with the leader confined to two cores. Each host read all of a model of 64 KiB.
The figures are from two runs, the second under a profiler ([details](many-hosts.md)).

| | Measured |
|---|---|
| A sync to 2,048 hosts, median of five | 0.73 and 0.90 s |
| The leader's cores while those hosts wait | 0.53 and 0.61 |
| The same while five hosts a second come or go | 0.61 and 0.69 |
| The leader's processor time while all hosts open a reader and load | 15.5 and 15.6 s |
| The sync after the leader is killed, with the other two voters on three cores | 4.7 and 5.7 s |

The leader had 15,000 files open, so give voters a limit well above eight for each host.

These are single runs on one VM of 32 AMD EPYC cores ([details](many-writers.md)):

| Workload | Measured |
|---|---|
| `bench/scripts/many_models.py N --seconds 5`: 200 and 1,000 models of 4 KiB, each with a reader, on three nodes | 3,700 and 3,200 commits a second |
| 256 and 1,024 writers of 8 MiB in all, with 2% changed, eight writers to a store, and 64 reader hosts | A version takes the leader 0.15 and 0.35 CPU-s, and all stores 2.0 and 5.4. |
| 200 models of 256 KiB, each published every 2 s, on 16 hosts with links of 200 Mbit/s | Their p99 sync is 0.13 s, and 1.6 s beside a whole sync of 512 MiB. |

A sparse version of 4,096 writers has not been measured.

## Joiners, laggards and far sites

Keepers serve these readers. Each workload ran three times at default settings, on one VM of 32 AMD EPYC cores. Up to three ran side by side, and `real-slice` ran alone.

| `reshard bench` | What is measured | Result |
|---|---|---|
| `two-sites --link-mbit 200`: 32 hosts at each site, 100 Mbit/s apart | A whole bf16 version: crossings to the far site, and back | 0.70, and 0.03 |
| | Its far sync, where the uncoded bytes need 5.4 s | 5.3 to 5.5 s |
| | A change of 3 MB: crossings there and back, with headers and heartbeats | 1.07 to 1.13, and 0.08 to 0.13 |
| | Its far sync, where the link needs 0.24 s | 0.32 to 0.39 s |
| | Its median sync at the trainer's site, with far readers and without | 0.20 to 0.25 s, and 0.15 to 0.17 s |
| `doubling --link-mbit 50`: 32 hosts join 32 | The newcomers' load, where their links need 1.34 s | 2.0 to 2.1 s |
| | Models that stores send meanwhile | 0.025 |
| | The slower of the two syncs meanwhile, and the median before | 0.20 to 0.22 s, and 0.16 to 0.19 s |
| `laggards --link-mbit 40`: 1 to 4 versions behind | Their bytes from stores | 6% |
| `from-checkpoint --link-mbit 200` | What a worker pulls if it has the same weights, or those of three steps before | 0.2%, or 3.2% |
| `real-slice --link-mbit 2000 --versions 7` | The median sync while keepers first fill, and with `--node-arg=--keep-memory=0` | 0.49 to 0.54 s, and 0.50 to 0.54 s |
| | The nodes' CPU-seconds in the same runs | 76, 79 and 139, against 72, 74 and 65 |

At their peak, a site's keepers held 1.1 models in `real-slice`, 1.5 in `two-sites`, 2.2 in `doubling` and 3.1 in `laggards`. Together they spent at most 0.73 s of a run on rebuilding and checking extents.

## Fleets with unequal demands

`sudo reshard bench WORKLOAD --stores 4 --link-mbit 375 --versions 4` ran twice on one VM of 8 cores, with every byte changed. Each figure is a run's median from its second version on.
The **link bound** is the time that the busiest host's link needs for a whole version.

| Workload | Link bound, s | Sync, s | Stores send, MB |
|---|---|---|---|
| `overlapping` | 1.35 | 2.26, 2.11 | 69 |
| `many-groups` | 1.43 | 1.96, 1.95 | 68 |
| `replicas` | 1.43 | 1.88, 1.82 | 67 |
| `experts` | 1.25 | 2.18, 2.03 | 117 |
| `pipeline-stages` | 1.07 | 1.97, 2.03 | 100 |

## One machine

These ran three times at default settings, on a VM with 32 AMD EPYC cores and one disk. Each figure is the median of the runs' medians from the second version on, with their range. The worst sync is that of all three runs.
Every byte changes, except in `real-slice`.

| `reshard bench` | Link bound, s | Sync, s | Worst sync, s | Reader's pause, s |
|---|---|---|---|---|
| `real-slice --link-mbit 2000 --versions 6`: 2.17 GB, of which 2% changes | 4.34 | 0.58 (0.51 to 0.60) | 0.70 | 0.15 |
| `halvard --link-mbit 375 --versions 3`: 262 MB, from 256 writers to 512 readers | 5.59 | 6.70 (6.61 to 6.71) | 6.75 | 0.18 |
| `bulk --versions 8`: 1.68 GB, which waits for the disk | | 1.91 (1.63 to 2.63) | 7.08 | 0.11 |
| `small-version --versions 201`: one tensor of 4 KiB | | 0.0084 (0.0077 to 0.0087) | 0.0130 | 0.0002 |
| `tiny-tensors`: 50,000 of 1 KiB | | 0.22 (0.21 to 0.26) | 0.28 | 0.10 |
| `columns --versions 4`: 262 MB, from 256 writers to 512 readers | | 1.83 (1.81 to 1.89) | 1.91 | 0.89 |

The next table sends 1.07 GB of bf16 from 16 writers to one host's 8 readers, with no cap:

```sh
reshard bench bulk --versions 5 --stores 3 --set tensors.0.count=128 --set 'readers.0.mesh=[1,8]' \
    --set 'changes="steps"' --set changed_fraction=0.02
```

| Share changed | Sync, s | Worst sync, s | Trainer blocked, ms | Reader's pause, ms | Saved after, s |
|---|---|---|---|---|---|
| 0% | 0.11 (0.10 to 0.14) | 0.18 | 49 | 14 | 2.9 |
| 0.1% | 0.12 (0.11 to 0.13) | 0.18 | 46 | 13 | 2.6 |
| 2% | 0.15 (0.13 to 0.17) | 0.19 | 62 | 19 | 2.4 |
| 10% | 0.23 (0.23 to 0.26) | 0.32 | 94 | 26 | 2.5 |
| 30% | 0.30 (0.30 to 0.34) | 0.35 | 113 | 30 | 2.9 |
| 60% | 0.40 (0.38 to 0.44) | 0.46 | 119 | 30 | 3.0 |

The journal has [every run, beside older versions](three-versions-in-turn.md).

## Import and export

`sudo unshare --net python bench/scripts/transfers.py --dir /dev/shm` moves 4 GiB to and from SeaweedFS, with reshard and with rclone at 32 connections. The server, three nodes and the client shared
32 AMD EPYC cores, and kept their files in memory. Each figure is the median of three runs, with the range.

| | GB/s | Share of rclone's rate | Peak memory, GB |
|---|---|---|---|
| Import of 8 tensors | 1.39 (1.34 to 1.49) | 70% (68 to 89) | 0.89 |
| Import of 65,536 tensors | 1.37 (1.28 to 1.41) | 70% (63 to 75) | 1.40 |
| Export of 8 tensors | 1.02 (0.99 to 1.07) | 121% (106 to 128) | 0.83 |
| Export of 65,536 tensors | 0.89 (0.72 to 0.96) | 96% (69 to 97) | 0.84 |

An import ends with two saved copies on the stores, where rclone writes one file.

## The archive

`bench/scripts/archive.py` runs three nodes, SeaweedFS, one writer and one reader on one machine, here with 32 AMD EPYC cores. In each step 2% of the elements change. These are seconds, as the median and range of 3 uploads or 12 syncs. They leave out the reading back of each archived version's chains.

| 1 GiB | All files in memory | All on one disk | That, and one link of 4 Gbit/s for everything |
|---|---|---|---|
| `curl` uploads as many bytes from memory, 24 objects at a time, with no checksum | 1.01 (0.99 to 1.37) | 0.88 (0.83 to 1.18) | 2.22 (2.21 to 2.23) |
| The stores archive a whole version | 1.23 (1.15 to 1.32) | 3.7 (3.6 to 5.1) | 2.40 (2.39 to 2.40) |
| `archive restore` | 1.7 (1.3 to 2.3) | 1.6 (1.6 to 1.8) | 5.2 |
| A sync with no archive | 0.158 (0.142 to 0.178) | 0.165 (0.143 to 0.186) | 0.170 (0.162 to 0.206) |
| A sync while every version is archived | 0.160 (0.139 to 0.189) | 0.158 (0.148 to 0.184) | 0.176 (0.156 to 0.206) |
| A sync 1 s after a whole upload has begun (3 syncs) | 0.175 (0.150 to 0.186) | 0.174 (0.163 to 0.174) | 0.43 (0.39 to 0.43) |

## The kernels

`python bench/scripts/race_deltas.py FOLDER` trains SmolLM2-135M with Adam, and encodes one step of its 269 MB of bf16. Times are one thread's, the best of several runs,
on a busy Xeon (Emerald Rapids) with AVX-512. With AVX2 they are 1.5 to 2 times as long.

| Steps that change 11%, 28% and 47% | Share of the bytes, % | Encode, s/GB | Patch, s/GB |
|---|---|---|---|
| reshard, with its checks | 4.7, 10.4, 16.0 | 0.54, 0.49, 0.50 | 0.23, 0.23, 0.25 |
| XOR, then zstd at level 1 | 10.2, 20.7, 28.3 | 3.9, 5.8, 5.9 | 1.8, 2.7, 2.3 |

A step of 1.75% takes 1.23 bytes for each changed element, where XOR with zstd takes 2.49 and ModelExpress 0.7.0 takes 2.57.

[The journal](earlier-measurements.md#the-cost-of-tls) has the cost of TLS.
