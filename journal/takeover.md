# When to leave a source

## The problem

Release 0.3.0 had two rules. Whole parcels left a source whose request took four times the usual. Patches left one that had been silent for a second.
Both failed in the real job at 10% changed. A relay that trickles is never silent, so a healthy host hung on it for 20 s. And under load every store was silent
for a second, so both holders cut everything. With owners each host has some 32 sources, and a slow one holds up all who ask it, so this had to work first.

The runs are of three kinds: the real job on 96 VMs, an eighth of it on 12, and small fleets on one VM of 8 cores with links capped at 375 Mbit/s. Each figure is of
one run, and the VMs' neighbours move a sync by 10 to 20%. I found the causes in a log of every request, which `RESHARD_LOG=reshard_stager=trace` gives.

## First try: by recent rate

Each source had an estimate of when it would finish, from its last second. One that needed twice the median, plus three times the usual request, lost the back of its
queue to any source that would be sooner, provided that the host's link had room. That is what I had planned, and it passed my tests of one host.

| | Stores sent, MB | The plan says | Sync, s |
|---|---|---|---|
| `replicas` | 326 to 523 | 134 | 2.4 to 3.3 |
| `columns`, an eighth of its size, at 100 Mbit/s | 123 to 245 | 69 | 3.6 to 3.8, against 3.3 to 3.8 in 0.3.0 |
| The eighth's first version | 52,205 | 17,500 | 47 |

My wrong guess was that a source which is sooner is a better one. **A store is always sooner**: it has the bytes, and the owner is waiting for that very store.
So each host gained by jumping the queue, and all lost. Two things made it run away. A store that had been asked once counted as a source that was fast and finished, which
lowered the median. And its quick answers shortened the margin.

## Second try: only far behind

Only first choices count in the comparison, and over the whole transfer, since noise doesn't add up and slowness does. A source is left if it has delivered under 40% of the
share that the others have, or is silent for four times what nine requests in ten take. Requests that are still out count towards that, or the first few quick ones set the pace.

| | Stores sent, MB | Sync, s | Before |
|---|---|---|---|
| `replicas` | 138 to 145 | 2.2 to 2.3 | 2.4 to 3.3 |
| `columns` as above | 69 | 3.4 to 4.0 | 3.6 to 3.8 |
| The eighth at 10% | 790 to 1,090 | 4.3 to 5.8 | 4.2 to 6.0 |
| The eighth at 30% | 2,000 to 2,450 | 8.6 to 9.7 | 7.4 to 10.5 |

The waste was gone, and the eighth was no faster. Its owners' four cores were full, while the stores were idle from the commit on. The selfish rule had been using them.

## Borrowing

A host can't know whether a store has time to spare, but the store does. So a host whose link has room offers the back of a queue as an *optional* request, and a store declines it
unless it has had no other request for 60 ms. A refusal costs a round trip, and the host asks again after 150 ms.

At first a host queued as much at a store as that store's first, idle, answer suggested. Twelve hosts did so at once, and nothing is taken back from a store's queue. In `overlapping` at four times
its size, stores sent 1,173 MB of a model of 277, and the sync took 8.7 s against 8.2 s without borrowing. Now a store gets only what it would send in 0.3 s. I never ran the real job without borrowing,
so its own gain there is not known. At 10% the stores send 7.6 to 10.5 GB where the deltas have 6.3, and that includes what slow hosts are spared.

The rule for the last source had moved its whole queue, which sent a second owner to fetch a whole extent for one parcel. It now acts only on silence, and borrowing does the rest.
A host never leaves itself as an owner, since what it owns would then cross its link twice.

## Slow hosts

Leaving a source costs at least 0.6 s in every version, so the leader also remembers. Each host reports how long its last pull kept it busy. One that took 1.5 times the median, allowing
for its bytes, is marked until it is under 1.25. I had meant to plan with speeds. A mark that only filters the routes is simpler, and changes no other host's owners or notices.

`real-slice` with 20 tensors and 20% changed, at 1000 Mbit/s, while one reader host has a tenth of its link for four versions:

| The slowest healthy host, s | No fault | The four versions |
|---|---|---|
| 0.3.0 | 2.43 to 3.04 | 6.63, 3.40, 7.07, 2.20 |
| Now | 1.12 to 1.19 | 1.01, 1.28, 1.14, 1.08 |

## The writer had the same flaw

A writer raced a store with a third once a delta had taken 5 s. At 60% changed healthy stores take longer than that, and the third must copy the chain. The samples showed each trainer host
sending 3,000 MB where 1,360 were due. The limit now grows with the delta's share of its extent, from what the last whole extents took. I saw no gain in time: 60% took 19.0 s in the one version before, and 14.5 to 24.2 s in four after.

## A hang that was seen once

In one of the chaos runs, a reader's attempt to stage one step never ended, on a calm cluster, while its neighbour read on. Four reruns with traces didn't show it, and two of us read
the path without finding the cause. Two things made any such wait permanent, and both now have a limit. A host that only sends keepalives was left only once some other request had finished, and never if it was
this host: it is now left after 30 s. And a client resumed the same attempt in every call: it now begins afresh after 120 s. Neither is known to be the cause.

The record shows that the version was held, so the wait was in staging, and that it began three seconds before anyone removed that version. The same bytes and views stage
at once, so it isn't the data. A third reading found no cause either.

The first limit had a hang of its own, which stopped the clock of one simulated run in 5,000. A mute host that was the last of a route got its parcels straight back. With two requests it
always had one out, so its silence never ended and each new request was cancelled at once. Leaving it now counts as its failure, and only a request that is itself 30 s old is cancelled.

## Not built

- A source could say that it is waiting for a store. That would tell a slow link from a slow store, but not a host that only receives slowly.
- Stores aren't marked as slow. Owners spread over both holders by the length of their queues, which are short. The samples of 32 trainer hosts showed none that stood out.
- A host that joins with a whole version shares the stores' links with everyone's deltas. In `come-and-go` those that stay took 0.39 and 0.64 s in such versions, against 0.15.

## Borrowing when every twin is as slow as the next

`halvard` was 4 to 6% slower than in release 0.3.0, and I had blamed parity. Its report showed stores sending 1.9 GB where 0.53 would do. A host whose cores are the limit finds room on its link and every twin far from done,
so it borrowed the stores against all 31 of them. That brought no byte sooner, and a store's packing costs more than a relay's passing on.

| `halvard --link-mbit 375` on three VMs of 8 cores | Sync, s | Stores send, MB |
|---|---|---|
| Release 0.3.0, twice | 10.23, 8.16, 7.95; 9.29, 8.03, 8.08 | 530 |
| As it was | 9.83, 8.66, 8.97 | 1,840 to 2,080 |
| No source is ever left | 10.18, 8.73, 8.64 | 1,660 to 2,000 |
| No borrowing | 9.96, 8.47, 8.80 | 590 to 620 |
| Neither | 8.72, 7.93, 8.52 | 525 |
| **Among eight hosts or more, borrow only against one that needs twice the median**, twice | 8.93, 8.13, 8.50; 8.84, 8.04, 7.88 | 640 to 870 |
