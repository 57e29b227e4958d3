# A writer on a device

## The problem

Each publish copied a rank's tensors whole to pinned buffers, and compared those with a second copy on the host. The trainer was blocked for both. For 2 GB on an H200, comparing there needs two reads (1 ms),
and a step of 2% is 20 million changes, which is 120 MB or 2.4 ms on the bus.

## The design

It uses the [reader's flat operations](reader-on-a-device.md) and one more, *pack*. For each extent:

1. The device packs the arrays to a *tray*, in the snapshot's order, and takes the tray's [linear sum](linear-sums.md). Arrays on the host, such as small files, are uploaded to their places there.
2. It compares the tray with the snapshot, brings down each changed lane's place, old value and new value, and copies the tray to the snapshot.
3. While the device does the next extent, a host thread encodes the delta and works out the checksums.
4. The old sum plus the delta's value must be the tray's sum. Otherwise the extent comes down whole.

Step 4 is both the proof of the delta and the guard of the snapshot. A bit that has flipped in the snapshot looks like a change from a wrong old value, so the sums disagree. I had planned a second sum, of the
snapshot, and it adds nothing.

| Question | Chosen | Rejected |
|---|---|---|
| How is a delta made of a list? | The host's own encoder gets two sections that are zero wherever nothing changed. That gives the same bytes as the host path, with its choice of forms and its proof. Chunks with no change are skipped. | An encoder for lists would spare about six passes in the core's cache, but repeat the choice between lists, masks and layers. |
| The new CRC-64 | The old one XOR those of the two sparse states, since a CRC is affine. | A carry-less product for each change. On paper it wins only below about 2% changed. |
| Places | 16 bits, with a count for each 65,536 lanes: 6% of a bf16 rank at 2% changed, and 8% of an FP8 one. | 32 bits would be 8% and 12%. |
| Replicas | Ranks now compare linear sums of their boxes, on the host too. | A CRC on the device, or bringing down every replicated box, which under HSDP is the whole model. |
| Casts | Only f32 to bf16 runs on the device, with NaNs made the host's. Other casts go through host buffers. | All casts: devices keep different bits of an f16 NaN, so replicas could disagree. |
| No room for the snapshot | Extents beyond half of the free memory are pinned, and go up in runs. The host scatters the changes into them. | Bringing the tray down, which is the old cost. |

A publisher works on the GPU that has most of its bytes, and sets aside an eighth of its shards' size there, at most 256 MiB, and 32 MiB more. Other tensors, and casts other than from f32 to bf16, go through host buffers.

## Measured

On the simulated device, with 8.7 MB of bf16 and 2% changed:

| | Host buffers | Snapshot on the device | Snapshot pinned |
|---|---|---|---|
| Bytes down | 100% | 6% | 6% |
| Bytes up | None | None | 100% |
| Copies on the host | Two | None | One |

Thirty random sources gave the same bits as the host path, and up to 10% changed the same stored bytes. A relaunched trainer's first publish also brings down 6%. Nothing has been timed on a GPU.

## What it costs, and what is left

- The snapshot takes the trainer's device memory for as long as the publisher is open, also while the model is offloaded.
- An extent that turns out too dense for a delta crosses three times: both states, and then the new one.
- The device is waited for about four times for each extent. For 2 GB I estimate that at 50 to 100 ms, above the goal of 50. If a GPU confirms it, put several extents on the tray at once.
