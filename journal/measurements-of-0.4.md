# Release 0.4.0 beside the releases before it

These comparisons stood in the manual, which keeps only current figures. All ran without the stores' reading back, as with `--trust-disk`.
That made 2.5 s the README's headline, though no user got it by default, so [the manual](../docs/reference/performance.md) now leads with a smaller run at default settings.

## The real job

`halvard-real` is 140 GB of bf16 in 2,000 tensors, from 256 writers to 512 readers on 96 hosts. Its versions change elements as an optimiser's steps would.

```sh
reshard bench halvard-real --machines LIST --machine INDEX --versions 17 \
    --set 'changed_fraction=[0.02,0.02,0.02,0.02,0.02,0.02,0.02,0.02,0.1,0.1,0.1,0.1,0.3,0.3,0.6]'
```

The 96 VMs had 4 cores and 16 GiB. Their links carried 127 MB/s each way at the median and 58 MB/s at the least, and the disks synced 205 MB/s. The figures cover
three such runs with lists of different lengths, one version right after another. Release 0.3.0 ran once between them, with this release's benchmark.

| Changed | Sync, median, s | Range, s | Versions | A reader host receives, MB | Release 0.3.0's median and range, s |
|---|---|---|---|---|---|
| 2% | 2.5 | 2.1 to 4.2 | 32 | 111 | 3.1; 2.7 to 6.3 |
| 10% | 4.8 | 4.1 to 5.6 | 9 | 396 | 9.6; 9.4 to 10.0 |
| 30% | 9.0 | 8.1 to 13.2 | 3 | 881 | Whole |
| 60% | 15.5 | 10.8 to 20.3 | 2 | 1,306 | Whole |
| First version | 59.7 | 59.6 to 62.1 | 3 | 8,780 | 67 |

- The aim is a sync within 10 s. A first version and steps of 60% [miss it](bugs/sync-misses-ten-seconds.md) on these links, and so can a step of 30%.
- The slowest syncs are the two after the first version, and the first at a higher share.
- With 90 s between versions, 2% took 3.1, 2.8 and 2.4 s. In another such run 13% took 6.1 s, and 2% then took 3.3.
- At 2% the slowest trainer is blocked for 1.0 to 1.6 s, and the slowest reader pauses for 0.6 to 1.4 s. In the first version it paused for 11 s. That was measured while a spill file was read only once, and it is now read twice.
- With the column readers shuffled over their hosts (`halvard-real-shuffled`), one run took 2.6 s at 2%, and 4.6 s at 10%.
- A store that was killed at the start of a 10% publish made that sync take 6.5 s.
- `wait_applied` for all 512 readers returned 0.11 s after the last apply, and 0.30 s at worst. A `revert` of a 2% step reached them all in 2.4 s.
- Nodes and readers together use about 620 CPU-s for a version at 10%.

The journal has [the rooflines](owners.md#rooflines), [the misses](sparse-deadline.md#the-misses), and [what slow parts cost](slow-disks.md#on-twelve-machines).

## Many hosts

`moe` has 1,024 writers, 250,000 tiny tensors, and 4,096 readers on 640 hosts, here spread over the same 96 VMs. Every byte changes. In two runs of seven versions the writers
opened in under a second, the first version took 5.3 s, and the others 2.0 s (1.7 to 2.7). Release 0.2.0 took 4.5 s and 2.2 s (1.9 to 2.6) between them.

## Fleets with unequal demands

`reshard bench WORKLOAD --stores 4 --link-mbit 375 --versions 4` on one VM of 8 cores, in turn with release 0.3.0. Every byte changes. Each figure is the median of one run's
versions from the second on. Capped links need root.

| Workload | Link bound, s | Sync in two runs, s | Stores send, MB | Release 0.3.0: s and MB |
|---|---|---|---|---|
| `overlapping` | 1.35 | 2.26, 2.11 | 69 | 4.59, 761 |
| `many-groups` | 1.43 | 1.96, 1.95 | 68 | 3.56, 545 |
| `replicas` | 1.43 | 1.88, 1.82 | 67 | 4.58, 742 |
| `experts` | 1.25 | 2.18, 2.03 | 117 | 3.83, 557 |
| `pipeline-stages` | 1.07 | 1.97, 2.03 | 100 | 3.32, 478 |

## One machine

These ran in turn with release 0.3.0, on VMs with 8 AMD EPYC cores and one disk, whose hosts had other tenants. The capped runs are bound by those cores. A figure is the median of three runs, with
their range. Each run gives the median of its versions from the second on.

### Workloads

`halvard` is the real job with its bytes and link rates divided by 534, and every byte changed. `real-slice` has 31 of the real job's tensors, with 2% changed.

| `reshard bench` | Link bound, s | Sync, s | Reader's pause, s | Release 0.3.0's sync, s |
|---|---|---|---|---|
| `real-slice --link-mbit 2000 --versions 6` | 4.34 | 0.92 (0.89 to 1.02) | 0.22 | 0.91 (0.86 to 0.93) |
| `halvard --link-mbit 375 --versions 3`, twice on each of three VMs | 5.59 | 8.3 (7.9 to 8.9) | 0.95 | 8.1 (8.0 to 9.3) |
| `bulk --versions 8`, which waits for the disk | | 1.31 (1.23 to 1.32) | 0.09 | 1.32 (1.16 to 1.35) |
| `small-version --versions 201`: one tensor of 4 KiB | | 0.0073 (0.0068 to 0.0075) | | 0.0075 (0.0064 to 0.0075) |
| `tiny-tensors`: 50,000 of 1 KiB | | 0.39 (0.37 to 0.45) | 0.28 | 0.47 (0.44 to 0.53) |

### How much changes

1.07 GB of bf16 from 16 writers to one host's 8 readers, with no cap:

```sh
reshard bench bulk --versions 7 --stores 3 --set tensors.0.count=128 --set 'readers.0.mesh=[1,8]' \
    --set 'changes="steps"' --set changed_fraction=0.02
```

| Share changed | Sync, s | Trainer blocked, ms | Reader's pause, ms | MB received | Release 0.3.0's sync, s |
|---|---|---|---|---|---|
| 0% | 0.072 (0.059 to 0.076) | 43 | 14 | under 1 | 0.061 (0.059 to 0.065) |
| 0.1% | 0.096 (0.096 to 0.106) | 60 | 16 | 1 | 0.081 (0.069 to 0.083) |
| 2% | 0.18 (0.18 to 0.19) | 86 | 22 | 13 | 0.15 (0.15 to 0.15) |
| 10% | 0.23 (0.22 to 0.23) | 105 | 30 | 47 | 0.38 (0.37 to 0.41) |
| 30% | 0.30 (0.30 to 0.31) | 99 | 38 | 106 | 0.76 (0.71 to 0.80) |
| 60% | 0.43 (0.40 to 0.45) | 114 | 36 | 157 | 0.74 (0.66 to 0.81) |

A reader that overwrites its arrays between reads gains nothing from patches, and pulls again while it pauses. Give it `mirror=True`.

## The kernels at the real job's shapes

One thread's time, the best of several runs, on a busy Xeon (Emerald Rapids) with AVX-512.
`cargo run --release -p reshard-plan --example patching` has the real job's shapes. A reader verifies in `stage`, and its pause is the sum and the patch.

| At 10%, 30% and 60% changed | ms |
|---|---|
| Cut one extent for 136 stencils | 14 to 20, 25, 33 |
| Verify 1.1 GB of columns | 120, 155, 170 |
| Sum and patch them | 350, 400, 380 |
