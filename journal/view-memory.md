# One interface for a reader's memory

## The problem

Five kinds of work (nothing, patch, from a whole version, from a mirror, the rest of a spill file) crossed three kinds of sharing, and `Destinations`, which are host pointers, appeared in 15 files
of the client. A tensor on a GPU could therefore only be filled from a host buffer, whole, in every sync. The reader's modules also imported each other in circles, through `base`, `supply` and `source`.

## Options

| Option | Why not, or why |
|---|---|
| A call for each piece, like `PieceWriter` | A view has thousands of pieces, and each call to a device through Python costs tens of microseconds or a synchronisation. |
| One call, `apply(version)` | Each memory would repeat the decisions: what is lacking, when to pull, when to keep a mirror. And a replica votes between the sum and the write. |
| A type for private host arrays, and one for shared ones | A check borrows the arrays and a write borrows them mutably, so that took three traits: to read, to write, and to make the wrapper. The two differ only in how they patch. |
| **One trait with `preload`, `sum`, `patch` and `copy`, each for all pieces** | Chosen. `patch` is told what is known: the sums, nothing, or that others write too. Host arrays have one routine for each. |

A mirror implements the same trait. So a whole version reaches a mirror, arrays or a device by one loop over windows, and a mirror reaches arrays as one more window. The one-pass patch, which had
its own copy of the bookkeeping, is now a write without a check.

## What a device needs beyond the host

- **Patches ahead of the pause.** `Staged::preload` hands them over at any time. The check calls `preload` again, since pulling a lacking piece makes a new set, and so that running out of device
  memory comes before the vote. A memory recognises a set by its `Arc`.
- **Writes that fail halfway.** Host writes fail only before they begin, and an error used to mean that. I first meant to call `fits` before each write and count any later error as torn, but that adds a pass over all
  arrays to the pause. Instead the error says whether it tore, and `may_fail` asks for the second vote.

## Not done

[A reader on a device](reader-on-a-device.md) has since done the first two of these.

Nothing turns a cut into the flat indices and steps that a scatter needs; that belongs in `reshard-plan`, beside `PieceWriter`. The Python bindings take only host arrays. The kernels and their order are as they were,
and the change was not timed by itself.
