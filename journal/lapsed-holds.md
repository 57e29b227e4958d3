# Holds that lapse, and reads that are cancelled

The hour for every silent hold is superseded by [holds and leases](holds-and-leases.md).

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

## Silence is not death

Taking a lapsed hold again was not enough. With a version every half second, one partition of 36 s deleted a version under a live holder,
at default settings. The table above had dismissed a longer lease because a dead reader would keep disk for longer. That is only so if the leader
can't tell the dead from the silent.

| How to know that a holder is dead | Verdict |
|---|---|
| A long poll's hang-up, as for ranks | Wrong. A holder that hears no keepalive hangs up and tries again, and in a one-way partition only its hang-up arrives. So does that of a voter which passes its calls on. |
| The leader connects to the holder | Clients in containers listen on nothing, and a firewall's refusal looks like a dead process. |
| **A lifeline: an idle connection that the holder never closes** | Only its kernel does, at its death. It counts once a renewal has named it, because the holder may give up on it before that. |
| **The holder renews, and leaves the hold out** | Covers a lost release, and a node that restarts under a new leader. A hold's id starts with its holder's, and a node's follows from [its host and its socket](bugs/core-hold-lost.md). |

With neither sign, a silent hold lasts an hour. At first it ended after 30 s if one of its stores was short of room, which
[was a mistake](bugs/held-version-deleted-in-partition.md). A removed version is treated alike: `rm` is no proof that its reader is dead.

A dead holder's hold could end at once. It keeps its 30 s, because the reader of a dead node needs time to take over, and a proxy that
closes idle connections would otherwise end live holds. A client's first hold waits up to 250 ms for its lifeline, or a reader that is killed right after it
would leave its hold for the hour. Every process that has ever held a version now renews every 3 s for good, even with nothing to renew.
Stopping when the leader reported no strays was considered, but a `Resolve` that its own release has overtaken turns up later than that.

## Readers with only the socket

We had thought that a reader loses its hold with its node only if it is paused too, which is two faults. But a container may have the socket and no network, and then can't take over.
An independent check lost such a reader's version with one clean restart of its node, and found that its `fetch` then waited for ever on a network that it didn't have.

- The reader hands the hold's id to each new process of its node. Holding again by number would not do, since a removed version takes no new hold.
- A reader that has no route tells its node, which from then on names no lifeline. Its death is then a silence, and its holds last the hour. I first did that for every node, which was three lines. But then a job
  that is killed in mid-read keeps a version for an hour, and an existing test rightly objected. A reader that has a route and a firewall isn't recognised: it keeps its hold through a restart, and not through 30 s without its node.
- A client that has never received a byte over TCP goes back to its node as soon as that answers. Others stay with the stores, since going back would throw away what they have pulled.

That left a paused reader whose node dies. [Its fix](bugs/paused-reader-whose-node-dies.md) also has the node itself find out which readers are apart from its network.
