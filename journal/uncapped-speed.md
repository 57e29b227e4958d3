# Speed on uncapped links

Figures come from an idle 32-core AMD EPYC VM (Linux 7.3) over loopback, unless they say otherwise. Each is the median of
one run's later versions, and the variants ran in turn. Such VMs differ by 10% or more, so compare only within a table.

## The bottleneck

`columns` moves 16.8 GB to 64 stagers, and readers copy it once more. All cores are busy throughout. A profile of the
nodes' threads (busy machine, shutdown included) began:

| Samples | Where | What |
|---|---|---|
| 25% | `post_alloc_hook` | The kernel zeroes new pages, as a send needs for its socket buffers. |
| 15% | `_copy_to_iter` | The receiver's copy. |
| 7% | `_copy_from_iter` | The sender's copy. |
| 2% | CRC-64 | |
| 2% | `delta::encode` | The sample that finds a delta hopeless. |

With sends spliced, the zeroing and the sender's copy fell to 1% each, and the receiver's copy led with 17%. Fewer
threads, fewer requests and fewer packets then changed nothing, which points at memory: 16 plain copies at once move only
30 to 55 GB/s here. A node's `malloc` had about 1%, so no other allocator was tried.

## What was tried

| `columns` | Sync, s | Stagers' CPU-s | Kept |
|---|---|---|---|
| At first | 1.56, 1.54, 1.59 | 28.2, 27.4, 28.5 | |
| Reno in place of BBR on loopback | 1.52, 1.53, 1.59 | 27.7, 27.4, 27.8 | Yes |
| And spliced sends | 1.13, 1.18, 1.17 | 17.5, 17.6, 17.5 | Yes |
| Those, without waiting until the peer has read | 1.15, 1.18, 1.19 | 17.1, 17.7, 17.4 | No |
| Those, with parcels of 1 MB, not 512 kB | 1.14, 1.22, 1.17 | 16.4, 17.0, 16.8 | No |

Reno and splicing took `bulk` in memory from 0.59, 0.60 and 0.62 s to 0.41, 0.40 and 0.43 s. Reno alone does nothing, but
BBR's pacing hides what splicing saves. In a probe with 8 connections and 4 MiB requests (busy machine), both ends
together took these CPU-seconds per GB:

| | `send` | `sendfile` | `vmsplice` and `splice` |
|---|---|---|---|
| BBR | 0.77 to 0.86 | 0.73 to 0.81 | 0.73 to 0.81 |
| Reno | 0.76 to 0.82 | 0.31 to 0.37 | 0.32 to 0.38 |
| Unix socket | 0.97 to 1.12 | 0.29 to 0.37 | 0.27 to 0.36 |

Choosing Reno after connecting gained nothing, so it is chosen before. Other links keep the system's choice. `vmsplice`
won over `sendfile` because it works on private memory too. `MSG_ZEROCOPY` and other socket buffer sizes weren't tried.

The kernel reads a spliced buffer until the peer has it. So the sender keeps the buffer until the peer shows that it has
read, at no measurable cost. After a timeout or a cancel it can't know, and the receiver's checksum is the guard.

Stagers also receive into a small buffer, checksum it there and stream it to the slot. On another VM that took `columns`
from 1.29, 1.39 and 1.26 s to 1.16, 1.22 and 1.19 s. Stores got worse that way (3.6 to 4.4 CPU-s on `bulk`, against 3.2 to
3.4), so they read straight into the extent and check it chunk by chunk. See also [the cut](where-the-cut-happens.md) and
[threads](bulk-threads.md).

TLS can't be spliced. `halvard --link-mbit 375`, which uses it, took 6.70, 6.55 and 6.66 s before all this, and 6.68, 6.73
and 6.67 s after (busy machine).

## Against the peers

Three runs at commit `0d83487`, from the second version on. A peer's time is its publish and its slowest fetch, without
setting up or planning, over two versions of `columns` or three of `bulk`.

| Case | reshard, s | Peer, s | Ratio of medians | Target |
|---|---|---|---|---|
| `columns`, gloo | 1.34, 1.12, 1.19 | 2.53, 2.48, 2.59 | 2.1 × faster; 1.9 × in the worst run | 2 ×: met |
| `columns`, Mooncake | the same | 8.8 (one run: 10.2 and 7.4) | 7.4 × faster | 10 ×: missed |
| `bulk` in memory, Mooncake | 0.44, 0.40, 0.42 | 0.77, 0.79, 0.83 | 1.9 × faster | 2 ×: missed |
| The same, Mooncake on Reno | the same | 0.73, 0.80, 0.69 | 1.8 × faster | |
| Trainer blocked, `memcpy` | 0.058, 0.062, 0.054 | 0.070, 0.076, 0.069 | 0.8 × as long | 1.5 ×: met |
| Reader's pause, `memcpy` | 0.104, 0.099, 0.102 | 0.082, 0.106, 0.104 | 1.0 × as long | 1.5 ×: met |

The slowest later version took 1.68 s in `columns` and 0.53 s in `bulk`. The first version of `columns` took 3.1 and 3.4 s,
and 17.8 s in the VM's first run, when none of its memory had been touched. Reno didn't help gloo (2.38 and 2.45 s, against
2.37 and 2.32 s). The plain copy is `bench/scripts/memcpy.py`.

**The misses.** Ten times Mooncake is 0.88 s. At the rates of the plain copy, receiving 16.8 GB and applying it takes 0.6 to
1.1 s, and readers can't apply before the commit. In `bulk`, each of the model's bytes crosses the memory bus about 16
times: 2 for the snapshot, 1 for its checksums, 4 for the two copies, 1 for the parcel's checksum, and 4 each to stage and
apply it on two hosts. Four of them could go, if a store adopted its own host's snapshot and checksums were made during the
snapshot and combined for parcels. Neither was built.

## CPU for each hop

CPU-seconds per GB, from the same runs of `bulk --durability memory`, with and without `--tls`. On loopback the kernel's
work of delivering a packet falls to its sender, and no network card helps.

| Hop | Per GB of | Plain | TLS |
|---|---|---|---|
| Writer: snapshot, checksums, one local and one remote copy | The model | 0.88 | 1.76 |
| Stores: take two copies, send one | The model | 1.91 | 3.25 |
| Stager: receive, and relay half | What it receives | 0.66 | 1.41 |
| Stager in `columns`: receive, and relay all | What it receives | 1.16 | not run |
| Reader: apply | Its view | 0.35 | 0.37 |

So a reader host needs 16 to 29 cores to stage at 200 Gbit/s, and 35 or more with TLS. A trainer host with a 32nd of a 140 GB
model spends 12 CPU-seconds a version, or 22 with TLS. It writes 8.75 GB, which is 1.6 GB/s over a 5.6 s sync.

## Views of full size

```sh
reshard bench bench/scripts/full-views.json --no-delta --no-room-check --node-arg --store-memory=2GiB
```

Three views of 17.5 GB fit in 125 GiB beside the writers and the staging buffer. They are the same view, since different
ones would need a larger model, and have the 1,068-byte runs of `halvard-full`. In one run of one version, with no wrong
byte, the longest pause was **3.18 s**, or 5.5 GB/s on one thread, and the trainer was blocked for 0.60 s by 2.2 GB. The sync
took 54 s, of which 39 s was the commit of 35 GB to one virtual disk. `apply` then used one thread; [copy-kernel.md](copy-kernel.md) has it on four.
