# Holds that lapse, and reads that are cancelled

Both faults had one shape: the caller was told one thing, and the system had done another.

## A lapsed hold

A holder was cut off for 35 s, so the leader released its hold. After the heal its renewals were answered `Done`, since the
leader passed over ids that it didn't know. It was connected and believed that it held version 1, and four commits later
that version was deleted.

| Option | Verdict |
|---|---|
| A longer lease | Moves the fault to a longer partition, and a dead reader keeps disk for longer. |
| Expire a hold only when its version is about to go | The same outcome as taking it again, but the hold then ends in the commit's entry, which would need the leader's clock. |
| The leader takes the hold again on a renewal | The renewal would have to carry every hold's model and number, every 3 s. |
| **The renewal's answer lists the lapsed ids, and the holder resolves them again** | Nothing changes for a healthy holder, and `Resolve` with a known id was already safe to repeat. |

Three more cases turned up while looking for the rest of the kind:

- The renewal loop slept 3 s *after* a round that had timed out. It now counts from the round's start.
- A node answered its readers' pings as long as it lived, even if it couldn't renew: a revoked credential, or a broken
  link that the reader's own network doesn't share. It now refuses the ping after 15 s without a renewal, and the reader
  takes over while the lease still has 15 s to run. The first draft had a new message for "the version is gone". A refused
  ping does for both, because a reader that takes over finds that out by itself.
- A client that can reach a voter but not the leader is served through that voter.

A version that was deleted during the lapse can't come back. The holder logs a warning, and its reads say so. A staged
version still applies, since its bytes are on the host.

## A cancelled read

`to_thread` waited for the function to end and then raised the cancellation, whatever the function had done. With timeouts
swept from 1 to 60 ms over a 128 MiB fetch, some that raised had filled the arrays.

| Option | Verdict |
|---|---|
| Undo the copy | Needs a second copy of the arrays. |
| Check for cancellation once more just before the copy | Narrows the window. The copy itself takes up to seconds. |
| Return the result and drop the cancellation | `task.cancel()` on a worker's loop would be lost, and a shutdown would hang. |
| **Return the result, and cancel the task's next wait** | If an `asyncio.timeout` block has ended by then, it has withdrawn its cancellation, and `Task.cancelling()` shows that. |

Ctrl-C can't be treated so: Python raises it between any two bytecodes, so also between the native copy and the `return`.
That is why `reader.version` is written in native code, under the arrays' lock. It belongs to the arrays and not to the reader, so
`rebind` resets it with no race against an `apply` on another thread.

## `after=` and a removed latest

`After(n)` resolved to `latest`, and waited on if that was removed. It now gives the newest version that exists. The trap was
the log: an old `Hold` entry that was refused would be granted on replay, and only on voters whose snapshot is older than
the entry. Format 1's `After` is therefore read as `Latest`, which is what it meant whenever a client sent it.
