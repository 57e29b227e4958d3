# Carrying patches from the stores to the readers

## The problem

A 2% step of the real job is 1.7 GB of deltas in 4,352 extents, and each extent goes to 136 views. That is 592,000 patches of
about 3 kB. The path for whole versions makes one request for each parcel and writes it into the host's copy of the model.
Both are wrong here: the requests would cost more than the bytes, and the copy is what didn't fit in 16 GiB.

## Who cuts

| Option | Work for a version | Bytes from the stores |
|---|---|---|
| **The store cuts for each view** | Each delta is decoded once | What the distinct views need, 3.5 GB |
| A reader host owns each extent, and cuts for all | The same, on hosts that are idle then | 1.7 GB, and a second hop between all hosts |
| Each host takes whole deltas | Each delta is decoded by 64 hosts | 1.7 GB to each column host: 8.5 s at 200 MB/s |

The third is ruled out by arithmetic. I built only the first, because it needs no agreement between hosts with different views, and
works for a reader with no node. **The second was not built, so the two have not been compared.** The [real runs](real-size.md) speak for trying
it: the stores share four cores with eight writers, and cutting is on the critical path there while the readers' hosts wait.

## One decoding for all hosts

Decoding a delta costs as much as dozens of narrow cuts, and 17 hosts ask for each. Two ways to share it:

- Keep the decoded delta. That is some megabytes for each of a store's 136 extents, and each later cut finds it out of cache.
- **Remember which stencils an extent was asked for, and cut for all of them at the first request.** What waits is then the
  cuts, which are no larger than the delta. It also lets the cutter make one sweep for all views ([cutting-deltas.md](cutting-deltas.md)).

A stencil is forgotten after two deltas in vain, and an extent's stencils cover it at most eight times, which bounds the work done on a guess.
All cohorts begin with the same one of the two holders, or both would decode. The price is the first delta, when
nothing is remembered.

## Requests

- A request to a store names up to 256 extents and 32 MiB of views, and three are in flight. Its answer ends at 4 MiB.
- Hosts with equal views are a cohort. Each extent has one owner there, by its number, who asks the store; the others ask the owner.
- A host that is asked for an extent takes it from the stores only. So no cycle can form while two hosts disagree about the cohort.
- Patches are values and not writes to a buffer. So a slow request is never cancelled: another is sent, and the first answer counts.
- Writers announce extents every 80 ms, and hosts pull ahead of the commit. What was pulled counts only if its digest is the committed one.

My first relay requests had the stores' limit of 32 MiB, which is 16 extents, and waited 20 ms for the rest once they had one. The
owner gets its extents in another order than it is asked, so all three requests waited for extents that were late while others
lay ready. Column hosts finished half a second after their stores. Now a relay is asked for 256 and answers with up to 1 MiB of what it has.

## Giving up

Patches are kept on the heap, so there must be a way out. A host takes the version whole if the manifest says that most of it isn't
deltas, if most answers come whole though they were stored as deltas, or once the patches pass a share of the views: a half, or an
eighth beyond 1 GiB. What has arrived by then is wasted. A test saw 1.47 times a small view, and the test's limit for such reads was raised
for a while. It is [1.25 times again](bugs/received-bytes-limit-was-loosened.md), which reads now keep to.
