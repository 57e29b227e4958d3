# A first version, and its link's bound

## The problem

`real-slice` took 2.2 times its link's bound for a first version, and its stores sent 1.6 models where the plan has one. On [96 machines](where-the-time-goes.md) they sent 2.6 to 2.8,
the stagers took twice the processor time of release 0.6, and the slowest trainer was blocked for 3.1 s against 0.54.

The runs below use a scale model: 8 of the 31 tensors, on links of 516 Mbit/s. It has the same 96 extents, the same 512 parcels for each host and the same bound, 4.34 s. Each figure is one run, on four cores of an overloaded machine,
in a build without link-time optimisation. Runs of one build differ by 0.1 of the bound. Unless a row says otherwise the data doesn't shrink, and there is no TLS.
`RESHARD_LOG=reshard_transfer=trace` gave every request, and the kernel's counters gave each link's use.

## The roofline

| Link | Carries | Share of the bound |
|---|---|---|
| A reader host, in | Half of the model | 1.0 |
| A trainer host, out | A quarter as second copies, and a quarter to owners | 1.0 |
| A host that wants rows, out | Its quarter to its twin, and to the hosts that want columns | Nearly 1.0 |

So all three hops are full from start to end, and **a link that idles never makes it up.** With plain bytes the bound can't be reached. With coded ones, 0.69 of it is the limit.

## Where the time and the bytes went

| Cause | Evidence | Cost |
|---|---|---|
| Only one extent of each trainer host was announced before its second copy. | Readers' links were nearly idle for 2.3 s. | 0.5 of the bound, with the next row |
| A link is shared by the number of flows: eight second copies against four requests of owners. | An owner took 1.5 to 3.4 s for an extent during the uploads, and 0.3 s after them. | |
| Hosts left owners that were only waiting for a store, and asked that very store. | Stores sent 0.74 models for that, 0.02 for borrowing, and nothing for repeats, fills or repair. | They sent 1.76 models. |
| A host's eight requests to its twin, and two or three to an owner, all waited for one or two extents, while others had come. | Readers' links were half used until the last 2 s. | 0.15 of the bound |

## What each change gained

| Changes | Sync over the bound | Stores sent, in models |
|---|---|---|
| Release 0.6, with TLS | 2.02 to 2.18 | 1.5 to 1.9 |
| None, with TLS | 1.85 to 1.98 | 1.6 to 2.2 |
| A: all first copies are announced, with TLS | 1.80, 1.85, 2.14 | 1.5 to 1.75 |
| A, and no host is ever left | 2.07 | 1.1 |
| That, and B: a store admits two uploads at a time | 1.67 | 1.3 |
| That, with one upload at a time | 1.89 | 1.4 |
| A and C: 64 requests to hosts, and 32 to one | 1.83 | 1.4 |
| A and C, with four uploads | 1.78 | 1.45 |
| **A, B and C** | **1.56** | 1.3 |
| A, and no owners | 1.95 | 2.3 |
| A, and owners for some extents | 2.03 | 1.8 |
| **As built, with weights that the links' code shrinks** | **1.17, 1.17**, and 1.40 beside a build | 1.2 to 1.3 |

**No change gains much alone.** Early announcements are of no use while the uploads take the link, and a free link is of little use while requests wait for the wrong extents. The aim of 1.0 is missed in these runs.

A quarter of `halvard-delta`, with 16 reader hosts on 94 Mbit/s and TLS, took 0.85 of its bound against 1.29 for release 0.6, in one run each. Its extents are too small for most of these rules, so that gain is the code's.

## The rules

- **An extent of 4 MiB or more is announced with its first copy.** A host then takes the stores' extents in turn.
- **Such extents are admitted two at a time** if the last one came at under 400 MB/s while owners were asking, and until one has come. Loopback and long links are exempt.
  The price is a later commit, at 5.7 s for 3.3 with plain bytes, which blocks no trainer. Where nobody owns, the stores' links bind and second copies already come last, so they keep their eight places.
- **Requests to hosts span eight owned extents,** from 20 up to 64. Models with few parcels in an extent keep their windows.
- **A host isn't left until it is behind by eight owned extents,** or 30% of the transfer, unless it is [the last](bugs/slow-owner-holds-up-a-whole-version.md). The wider windows lengthen the margin too, and the two weren't timed apart.
- **On a fast link the windows hold 25 ms,** up to four times the usual. Four times had raised one host's intake from 5.5 to 6.9 GB/s in an earlier probe. The rule itself hasn't been timed.

## What failed, and wrong guesses

- I expected the takeovers to be the whole cause, since they were the whole surplus. Without them the sync was no shorter.
- Owners that fetch strictly in the order in which their askers wait gave 1.14 and 1.23, against 1.17 twice. Both of an owner's requests then go to one busy store at times.
- Three or four extents at a time for each owner gained nothing, since each then comes later.
- A borrowed parcel that moves to its idler holder can no longer be declined. Ending that made a slower host's last patches miss their limit in the scheduler's test, so it stays.
- If a publish follows the writers' opening within a second, hosts don't yet know each other's profiles. They ask keepers in vain, and then stores. That costs 0.1 to 0.9 models, and is left as it is.

## The two regressions

**The stagers' time** was [a busy loop](bugs/half-a-frame-keeps-a-core-busy.md). Two smaller costs went with it. A connection that has only calls for large models now keeps 256 KiB in the kernel, where it had shrunk that to 16 KiB on any slow link.
That took a tenth off the context switches. And its task no longer wakes itself to watch a frame. With TLS the stagers now take 7.9 CPU-s, where the release build of 0.6 takes 6.5 to 7.6.

**The block** was one machine. In a later run of 96, thirty trainer hosts were blocked for 0.21 to 0.65 s, one for 1.2 s and one for 4.5 s. No profile was taken on that one.
On two others the stores spent over half of the next seconds on clearing fresh pages, which these VMs must first get from their hosts.

## `bulk` with TLS

It takes 0.73 of the time of 0.6 on a quiet machine, where 0.45 is wanted, and nothing here changes that. A third of it took 6 CPU-s for each GB of the model on the busy machine, spread thinly:

| Role | CPU-s for each GB of the model | The largest parts |
|---|---|---|
| Writers | 0.85 | The snapshot, and TLS |
| Stores | 2.0 | The kernel's copy 14%, checksums 12%, the cipher 9% |
| Two stagers | 2.0 | The cipher 13%, the kernel's copy 11%, the cells' sums 11%, two of rustls's copies 8% |
| Their readers | 1.2 | Two sums, and the copy |

No part is over a tenth of the whole. By count each byte crosses the memory bus about twenty times. Sums that are taken inside the stager's and the reader's copies would save four of those, and weren't built.

## The real job

Its plan has 1.75 models from the stores, and not one, since [owners can't keep their share](owners.md#whole-versions). Serving owned extents from the staging buffer would lift that limit, and wasn't built.
Its pause reads the spill file twice, and puts the bytes back in the host's order before it copies them. Those three passes were over 40% of the pause in one host's profile, and are unchanged.
