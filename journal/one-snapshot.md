# One snapshot, compared extent by extent

## The problem

A rank kept two snapshots. `publish` copied everything into one. Only then did the upload begin: it checksummed each
extent, and encoded it against the other snapshot. That is three passes, one after another, over a job whose hosts have
4.4 GB each, and 8.75 GB of memory on machines of 16 GiB. The second snapshot's fresh pages made version 2 the slowest of all.

## The choice

`publish` makes one pass, in which each extent is compared, encoded, proved and checksummed. The extent then goes
to the session, which sends it while the caller's thread is at the next one.

| Change | Gain by itself | How it is known |
|---|---|---|
| One snapshot | 4.4 GB less on each trainer host, and no fresh pages after `open` | By construction. A unit test checks the address. |
| Uploads during the comparison | Comparing takes about 0.6 s and sending 0.3 s. Overlapped, only the last of 17 extents is left to send. | Estimated, not timed |
| Deltas for the host's own store | It is given the changes, where it took 4.4 GB for each version | `a_chain_moves_without_the_writers_link_and_drifts_back_when_its_store_returns` |
| One thread for each 512 MiB, also for the first page faults | A rank of 4.4 GB uses 8 threads. One of 550 MB, of which eight share four cores, uses one. | Not timed |
| Deltas announced every 80 ms, and the last at once | Growing batches were cut at 10%, 40% and 90% of the extents, or after 250 ms, so up to half of a version waited near the end. | From the rule |
| A rank's receipts are 0.4 ms apart for each rank of its group | 256 ranks send about 1,800 early receipts, not 4,096 | From the rule |

Two copies of 8 MiB of bytes, as the scenarios in `sending.rs` count them, with TLS and all messages:

| Step | Bytes sent |
|---|---|
| The first version, or any with `delta=False` | 16,780,357 |
| 1% of the bytes raised by one | 217,668 |
| The same, with one of four extents dense | 4,357,330 |
| Nothing changed | 1,404 |

No state says that a model is dense. Each extent is sampled in each publish, so the first sparse step after dense ones
is a delta, and a hot tensor goes whole beside frozen ones.

## What keeps it right

No store rebuilds an extent before the commit, so only the writer can stop a wrong delta.

- **A delta names its base by content.** It carries the checksums of the bytes that it was made from, and is offered only if
  those give the digest of the committed parent. The obvious rule, that the snapshot holds the last publish, is false after a
  skipped step: that changes the snapshot, and commits nothing.
- **An extent's checksums are taken out before it is written**, and put back afterwards. After an error or a panic it has
  none, and is never compared with.
- **Each extent has its own mapping.** If an upload still has it, or a send that lent its pages to the kernel was cancelled,
  the next publish copies that extent and leaves the old pages alone. One mapping would have meant copying the whole snapshot,
  or waiting for a store that may never answer.
- **The replicas' checksums come last**, and no rank closes without them. So a `publish` that fails halfway commits nothing.

## The old bytes are checksummed too

At first they weren't, to save a pass in cache. A bit that flipped in the snapshot between two publishes then gave a delta
that didn't fit its base. I took that for a read that fails its checksum, but it is worse. A patch's sum comes from the
same delta, so patched readers would have taken the wrong element in silence. Writing the manual showed it; no test did.
The compare now checksums each section before it changes it, and an extent whose old sums differ is sent whole.

## Not done

- `publish` doesn't yield between extents, so that it can't be cancelled halfway. On a runtime with one thread the
  uploads begin only once it returns, and so they may if it is called from a spawned task. Python's calls run outside the runtime's threads.
