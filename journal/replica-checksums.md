# Comparing replicas on every publish

Only one holder of a replicated box stores it. Replicas were compared on a group's first publish alone, when they are
always equal. Batch norm's buffers under DDP drift after that, and a version then took each buffer from whichever rank
owned it.

| Option | For each publish, at 1,024 ranks that all hold 2,000 tensors (by arithmetic) |
|---|---|
| Send every box's checksum, as the first publish did | 8 to 10 MB into the leader, which also decodes the layout |
| One checksum for each set of holders | Small, but the leader must keep who holds what |
| One number for each rank, which add up to zero | 10 kB, and no layout |

The last was chosen. For each cell of a class, every holder hashes its checksums. All add the hash, except the first,
which takes it away once for each of the others. The hash is BLAKE3, because a CRC is linear and two differences could
cancel. Only if the total isn't zero does the leader ask for the checksums, decode the layout and name the box.

A rank must now read all its replicas on every publish, not only its share. That can't be avoided. What could was the copy
through a buffer: a box that the rank stores is summed in its snapshot, and a plain array where it lies. Only a box that
is cast or strided, and stored by another rank, is still packed. A rank without replicas does nothing. None of this was
timed.

## Later

A box's checksum is now taken of its linear sum, and not of its bytes, so that [a device](writer-on-a-device.md) can give it.
