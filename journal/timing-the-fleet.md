# Each engine's path, beside its own reload

## Method

`bench/scripts/fleet_sync.py --model random-135m --rounds 7` ran once, with a release build of `edd8ea00` and [sorted spills](sorted-spills.md), on an idle VM with 32 AMD EPYC cores and no AVX-512. The trainer, three nodes and one engine shared those cores.
SmolLM2-135M couldn't be downloaded there, so the model has its shape and **random weights**. Each step changes 2% of them. They are smaller than trained weights, so a step takes more bytes: 5.3 MB against 3.6, and 3.9 against 1.7 in FP8.
After the syncs, each engine's checksums equalled those after its own reload of that version.

Figures are ms, as the median and the worst of seven rounds. A join ran once.

| Replica | Path | Sync | Trainer blocked | Staging | Pause | MB |
|---|---|---|---|---|---|---|
| vLLM, bf16 | Joining | 1,489 | | 1,354 | 126 | 269 |
| | Newest | 169, 180 | 46, 53 | 40, 47 | 66, 74 | 5.3 |
| | Rolling | 182, 222 | 46, 55 | 34, 40 | 57, 63 | 5.3 |
| | Pin | 694, 734 | 45, 48 | 65, 68 | 56, 69 | 5.3 |
| | Own reload | | | | 1,075, 1,147 | 269 |
| vLLM, `fp8-channel` | Joining | 2,598 | | 1,537 | 1,053 | 163 |
| | Newest | 466, 543 | 344, 405 | 31, 36 | 74, 99 | 3.9 |
| | Rolling | 487, 544 | 354, 373 | 29, 36 | 73, 94 | 3.9 |
| | Pin | 895, 953 | 350, 377 | 56, 62 | 72, 85 | 3.9 |
| | Own reload | | | | 1,116, 1,147 | 164 |
| SGLang, bf16 | Joining | 657 | | 446 | 203 | 269 |
| | Newest | 220, 499 | 42, 47 | 34, 40 | 123, 393 | 5.3 |
| | Rolling | 805, 852 | 50, 51 | 36, 44 | 669, 739 | 5.3 |
| | Pin | 793, 853 | 44, 51 | 68, 74 | 168, 202 | 5.3 |
| | Own reload | | | | 214, 282 | 269 |

| A LoRA of rank 16 in vLLM, 19.6 MB | From the trainer's call | The engine's call |
|---|---|---|
| Published, and loaded by its version | 314, 363 | 242, 275 |
| Saved by PEFT to `/dev/shm`, and loaded from there | 272, 393 | 46, 56 |

A model of 1.7 billion parameters gave no figure, since vLLM didn't start. By arithmetic, one request's cache was just over the 100 MB that the example gives a replica. `random-1.6b` has a quarter of those heads, and hasn't been timed.

## The gaps

The two changes below came after that run, and haven't been timed on an idle machine.

**Quantising blocked the trainer seven times as long as bf16 did,** and was nearly three quarters of an FP8 sync. On one thread, a publish had 64,000 page faults: each batch of 8M elements made temporaries of 32 MB, which the allocator takes from the kernel each time.
With batches of 1M on the host it had 1,100, and the two took 0.57 and 0.48 CPU-s, in turn in one process on a busy machine. The bits are the same. Accelerators keep the large batches, since they pay for each kernel and cache their memory.

**An adapter's load took five times the engine's own.** The worker made vLLM's form of it twice, once to check it and once for the slot, and served during neither. It now does so once.
The rest passes while the engine serves: a new connection, the node's 50 ms of waiting for other ranks, the pull, and writing the file.

**A pin costs half a second more,** because it moves only once the version is [saved](committed-then-saved.md). That is the rule, and stays.

**SGLang's pause varied from 0.12 to 0.74 s,** though the engine does the same on each path. That wasn't traced. Our guess is that its threads, one for each core, wait for each other while the stores use some cores.

## Other systems on that VM

Each ran once, on loopback, and checked every byte. The figures are the seconds of each version after the first, and the others' are the sum of their publish and their fetch.

| Workload | reshard | gloo | Mooncake 0.3.13, two copies in memory | torch's checkpoints, in `/dev/shm` |
|---|---|---|---|---|
| `columns` | 1.68, 1.69, 1.10, 1.11 | 2.12, 2.07, 2.04 | 9.08, 6.37, 5.75 | |
| `bulk` | 1.58, 1.50, 1.38, 6.16 | | 0.72, 0.68, 0.67 | 3.02, 2.84, 3.13 |

On `columns` reshard is 1.5 times as fast as gloo at the median, so the aim of 2.5 is missed. Its first version took 11.5 s. On `bulk` it takes twice Mooncake's time, and is the only one that syncs its copies to a disk.
Neither the 11.5 s nor the 6.16 s was traced.
