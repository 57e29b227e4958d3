# One interface for a writer's memory

## The problem

A tensor on a GPU is copied whole to the host in every publish, and is compared there with a snapshot in host memory. Only the change needs to cross the bus. But
`publish` took host pointers, the snapshot was host pages, and every extent on its way to a store carried those pages, so there was no place to put another
kind of memory.

## The interface

`WriterMemory` owns the snapshot and has one operation, `compare`. For each extent it gives the new checksums, the old ones, the delta, and a handle that can
fetch the whole bytes. `HostMemory` was the first implementation, and [a device's](writer-on-a-device.md) came later. The first has the old code, and the only pointers.

The decisions stay outside, in `snapshot.rs` and `extent.rs`: whether the old checksums are those of the last publish, whether the delta's base is the
committed version, and which store gets what. So every memory gets the check for a damaged snapshot, and none knows of stores.

| Question | Chosen | Rejected |
|---|---|---|
| One call, or one for each extent? | One for the rank, with a callback as each extent is ready. A device wants few launches over many extents, and chooses its own tiles and streams. | A call for each extent would put the host's threads above the interface, and cost a device a wait for each 32 MiB. |
| Whole bytes | Fetched when a store asks. That is the first publish, a dense step, or a holder that has lost its chain, and the writer learns of the last only from the store's answer. | Handing them over with each extent is the copy that we want to end. |
| How long must they last? | Until the next `compare`, which begins only once their publish has an outcome. A device needs no second snapshot. | The host copies pages that a cancelled send has lent to the kernel. That stays its own affair. |
| Who sends them? | The writer, from host pages that the handle gives. | A handle that writes to the connection would tie each memory to the framing. |
| The arrays' type | An associated type, so `Writer<Memory>` is generic and `Writer` means what it did. | An enum of kinds of arrays, where each memory would refuse the others' at run time. |

A fetch isn't cached, since the first publish would then keep the whole model on the host until its commit. An extent's two stores each fetch it, and a
memory for which that is dear can share one copy between them.

A rank's small files are host arrays, and share extents with its tensors. A device's memory must take both.

## Cost

For each extent there is one more small allocation and a lock, and for each whole one a boxed future. The kernels and their threads are unchanged. It was not timed.
`a_sparse_step_asks_the_writers_memory_for_no_whole_extent` wraps the host's memory and counts the fetches.

## The writer's modules

`history`, `rank`, `session`, `commit` and the parent module imported each other, through the record that outlives a writer. They now point one way: `steps` and
`progress` are plain state, `seat` holds them, `rank` and `commit` use the seat, `inbox` has the jobs and the takeover after a skip, and `session` is on top.
