# Measurements of release 0.3.0

These stood in the manual until [owners](owners.md) and [dense deltas](dense-deltas.md) changed the data path. Then, stores cut every delta, and a version
went whole once a quarter of it had changed. [The manual](../docs/reference/performance.md) has the current figures, and defines the terms.

## The real job

`halvard-real` is 140 GB of bf16 in 2,000 tensors, from 256 writers to 512 readers on 96 hosts. Each version changes 2% of the
elements as an optimiser's step would.

It ran with `reshard bench halvard-real --machines ...` on 96 VMs of 4 cores and 16 GiB, at default settings: TLS, checksums and two
synced copies. The links carried 201 MB/s at the median and 28 MB/s at the least, and the disks synced 200 MB/s. Each run has 70 versions,
one right after the other. It checked 39 TB, and found no wrong byte and no failed read.

| From the second version on | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Sync, median, s | 2.71 | 2.65 | 2.77 |
| Sync of the second version, the worst without a fault, s | 6.85 | 6.18 | 5.97 |
| Slowest trainer blocked, median, s | 0.97 | 0.99 | 1.03 |
| Slowest reader's pause, median, s | 0.92 | 0.94 | 1.00 |
| Nodes' CPU-s per GB | 0.89 | 0.88 | 0.93 |
| The first version's sync, s | 68 | 62 | 60 |

Readers received 1.25 bytes for each changed element. With compaction, the stores wrote 4.2% of two copies for a version, and used at most 1.26 times
two copies. In run 3 a store was killed as version 64 committed: that one took 2.7 s, and the next 9.4 s.
In a shorter run, a kill just after a publish began made its sync take 5.9 s.
A host that loses processor time to its neighbours sets the pace for all ([profiles](real-size.md)).

## One machine

These ran in release builds on an idle VM with 32 AMD EPYC cores and one disk, at default settings. No run had a wrong byte or a
failed read.

### Workloads

A figure is the median of three runs, each of which gives the median of its versions from the second on. Capped links need root.
`halvard` is the real job with its bytes and link rates divided by 534, and every byte changed; `halvard-delta` changes 2%.
`real-slice` has 31 of the real job's tensors.

| `reshard bench` | Link bound, s | Sync, s | Reader's pause, s | Release 0.2.0's sync, s |
|---|---|---|---|---|
| `real-slice --link-mbit 2000` | 4.34 | 0.57 | 0.11 | 1.86 |
| `halvard-delta --link-mbit 375 --versions 4` | 5.59 | 0.75 | 0.36 | 0.97 |
| `halvard --link-mbit 375 --versions 3` | 5.59 | 6.58 | 0.25 | 6.56 |
| `columns --versions 8` | | 1.19 | | 1.09 |
| `bulk --versions 4` | | 1.36 | | 1.24 |
| `small-version --versions 201`: one tensor of 4 KiB | | 0.0057 | | 0.0051 |

- Release 0.2.0 ran on another VM of the same kind, and not in turn with this one.
- A first version takes 10.1 s in `real-slice`, and 6.8 s in `halvard`. On a new VM, which has yet to touch its memory,
  that of `halvard` took 14.2 s.
- `columns` and `bulk` change every byte. Readers still sum their first four such versions, in case the next is sparse.

### How much changes

One run each, of 1.07 GB of bf16 from 16 writers to one host's 8 readers, with no cap:

```sh
reshard bench bulk --versions 4 --stores 3 --set tensors.0.count=128 --set 'readers.0.mesh=[1,8]' \
    --set 'changes="steps"' --set changed_fraction=0.02
```

| Changed | Sync, s | Trainer blocked, s | Reader's pause, s | MB received | Nodes' CPU-s per GB |
|---|---|---|---|---|---|
| 0% | 0.072 | 0.042 | 0.014 | under 1 | 0.10 |
| 0.1% | 0.082 | 0.040 | 0.013 | under 1 | 0.16 |
| 2% | 0.155 | 0.048 | 0.022 | 13 | 0.50 |
| 10% | 0.352 | 0.071 | 0.039 | 50 | 1.05 |
| 30% | 0.792 | 0.046 | 0.057 | 1,073 | 2.19 |
| 100% | 0.810 | 0.062 | 0.059 | 1,073 | 2.16 |

| The same at 2%, but | Sync, s | Trainer blocked, s | Reader's pause, s |
|---|---|---|---|
| fp32, so 2.15 GB | 0.222 | 0.087 | 0.038 |
| fp8, so 0.54 GB | 0.127 | 0.029 | 0.020 |
| With no node on the readers' host (`--no-stagers`) | 0.160 | 0.047 | 0.019 |
| With one writer that holds 4.3 GB (`writers.mesh=[1]`, `tensors.0.count=512`) | 0.632 | 0.223 | 0.091 |
| The workload `tiny-tensors`: 50,000 of 1 KiB | 0.338 | 0.012 | 0.243 |

## The kernels

Times are one thread's processor time, the best or the median of several runs, on data that is not in the cache. The machine was a busy AMD
EPYC (Zen 5) VM with AVX-512, on which runs differed by up to a half.

### Encoding

`python bench/scripts/race_deltas.py FOLDER` trains SmolLM2-135M with Adam at 1e-5, and encodes one step, which changes 1.75% of
269 MB of bf16 ([details](delta-encoding.md)).

| Code | Bytes for each changed element | Encode, s/GB | Patch, s/GB |
|---|---|---|---|
| reshard | 1.23 | 0.096 | 0.100 |
| XOR, then zstd at level 1 | 2.49 | 0.691 | 0.371 |
| ModelExpress 0.7.0 | 2.57 | 0.736 | 0.497 |

`cargo run --release -p reshard-plan --example changes steps bf16 0.02` makes up its steps, and also times all that `publish`
does: comparing, encoding, proving and checksums.

| Input | Bytes for each changed element | `publish`, s/GB |
|---|---|---|
| bf16, 0.1% changed | 2.01 | 0.12 |
| bf16, 2% | 1.24 | 0.15 |
| bf16, 20% | 0.81 | 0.55 |
| fp32, 2% | 1.25 | 0.13 |
| fp8, 2% | 1.24 | 0.19 |
| bf16, 2% drawn anew (`random`) | 3.19 | 0.19 |
| bf16, all drawn anew | No delta | 0.09 |

### Cutting and patching

`cargo run --release -p reshard-plan --example patching`, with 2% changed. A store cuts one extent of the real job for its 136
views in 3.7 ms ([details](cutting-deltas.md)).

A reader verifies its patches in `stage`. Its pause is the sum and the patch ([details](linear-sums.md)).

| Reader of the real job | MB | Verify, ms | Sum, ms | Patch, ms |
|---|---|---|---|---|
| Columns | 1,114 | 24 | 78 | 64 |
| Blocks | 1,093 | 21 | 62 | 79 |

Sums are slower for short rows: 1.6 GB/s for transposed arrays, and as little for 250,000 tensors of 64 × 8.

### Rebuilding

`cargo run --release -p reshard-plan --example chain_length`: a store rebuilds an extent of 32 MiB from its base and 32 deltas
of 2% in 84 ms, from memory and with its checksums ([details](chain-length.md)).

[Earlier measurements](earlier-measurements.md#the-cost-of-tls) has the cost of TLS.
