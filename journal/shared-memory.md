# Adding each step once

## The problem

A patch adds steps, and adding is not idempotent. The check before it was a sum, trusted at the write. Four inputs returned wrong weights:
ranks that share a module and vote between check and write; one file mapped for two tensors; two calls of one `Subscriber` that woke for the
same version; and a `rebind` to the same arrays while an `apply` waited. Whole versions had been right in all four, since copying is idempotent.

Listing the ways in which memory can be reached twice found a fifth, by reading. After a whole version a reader summed *its arrays* to get the base.
If another process had meanwhile patched them to the next version, those sums passed for the old one's, and the next patch was added again.

## Options

| Option | Why not, or why |
|---|---|
| Send values, not steps | Steps are why a change takes 1.2 bytes. |
| Always patch a private copy of the piece | It needs no detection, but every reader pays for two more copies. |
| A mirror for shared memory | Exact in every case, and the least code. But people share memory to save it, and eight replicas of one table would get eight copies. |
| Work out all new values first, then store them | Nothing can fail after the check. But the values take 8% of the view at 2% changed, and all of it in a dense step. |
| A lock between processes, by the file's identity | Containers that share the memory needn't share a place for the lock, and a paused holder stops the rest. |
| **Ask the kernel, and patch copies only where memory is shared** | Chosen. |

## What was built

- **Within a process, turns.** A write waits for any turn whose addresses meet its own. A check leaves a watch, which any later write trips. A write whose watch is
  tripped sums again, in the one pass that can undo. Summing again always would be simpler, but by the [kernels' figures](patching-in-place.md) adds
  about 40% to every `Subscriber`'s pause.
- **Between processes, values.** `/proc/thread-self/maps` is read for each apply. Only anonymous private mappings count as private: a private mapping of
  a file follows the file until a page is written. Elsewhere a piece is copied, the copy is summed and patched, and its values are written back. The base's sums
  come from the staged bytes.
- **A piece of neither version** may be one that a peer is writing. Ranks in step meet on the same piece all the time, and pulling it would cost them their
  deltas. So it is looked at again, until nothing has changed for half a second.
- **One file at two addresses** gets a mirror, like shards that overlap. Piece by piece it fails where the two tensors' extents end at different rows: writing
  one piece leaves another half new. Unequal values can only be found after the write, and are then an error.

Pinned host memory is believed to be mapped as shared, which was not checked on a GPU. So the PyTorch layer vouches for its own buffers.

## What it doesn't do

Readers that write different versions at once leave a mix, as they do with whole versions. One that finds a version between its base and its target pulls
the whole view, since a merged patch doesn't know the sums in between. The slower way has not been timed.

## Spill files

A bad bit in a spill file left the arrays half written. The first fix read the file once before the write, so that a read which can't reach a store still left the
arrays alone. The guess was that this would double a rare pause. At real size, with 8.75 GB a host, eight column readers and a page cache smaller than the file, the first
version's pause went from 7.4 s to 23 s. For a while only 256 MiB or less was read ahead, which [left larger files open to the fault](bugs/large-spill-fails-with-no-store.md), so now all are. A write that still meets damage pulls that part in batches, and
finishes. A damaged extent is pulled as one piece, and copied
out through the view's own plan, so casts and parts need no code of their own. Staging the whole file again, as the next read used to, would write gigabytes to
the disk that has just failed; it remains for damage of over 64 MiB that the check finds.
