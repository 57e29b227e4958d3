# The fan-out

## The problem

512 readers want 64 copies of the model. If they all pull from 32 stores, the stores' links decide the time. The aim is
the link bound instead: 5.59 s for `halvard.json` at 375 Mbit/s. At that bound every relay link is full both ways for the
whole sync, so a link that idles for a moment never makes it up.

Unless a table says otherwise, its figures come from a 32-core VM that was also compiling (load average 60 to 400), with
the benchmark at high priority. Differences under 0.3 s on `halvard` are noise. No run had a wrong byte.

## Baseline and fast path

The baseline is commit `ed3696f`: each reader pulls its own view from the stores after the commit, into fresh memory,
with no stager, relay, pull-ahead or delta. I wrote both at once, and made the baseline by taking those parts out.

`halvard` at 375 Mbit/s on an idle VM, alternately, three runs each, with the fast path at `71c6f50`. Each pair is the median
and the worst of the versions after the first.

| | Baseline | Fast path |
|---|---|---|
| Sync | 10.14, 10.20 s | 6.39, 6.73 s |
| Commit to the last reader | 9.81, 9.93 s | 6.06, 6.41 s |
| The same, first version | 9.86, 12.49 s | 7.31, 11.91 s |
| Stores sent | 48 × the model | 2.0 × |
| Catalog messages | 5,038, 5,112 | 1,553, 1,596 |

The gap is smaller than I expected, because 32 stores share the baseline's load: its own bound is 8.4 s. That grows with
every replica, and the fast path's doesn't. The worst first versions came on a VM whose memory had never been touched. That
breaks the 10 s limit; [scale.md](scale.md#the-second-buffer) has more on it.

## Striped relay against a chain

The chain is commit `767c56d`: each host takes everything from the one before it. It keeps the same rule for laggards,
with the host two places up as the second source. `halvard-small` at 47 Mbit/s (bound 5.58 s), run alternately, three
times each. In the slow version one host drops to a tenth of its rate for 10 s.

| | Healthy, version 2 | Stores sent | Slowest healthy host beside a slow one |
|---|---|---|---|
| Chain | 8.05, 8.32, 8.09 s | 29 to 30 × the model | 15.38, 8.43, 9.84 s |
| **Striped** | **6.65, 6.48, 6.54 s** | **2.0 ×** | **6.86, 6.70, 6.69 s** |

The chain isn't shown at its best. Hosts far down it wait for their first parcel, take that for a laggard, and go to the
stores, which is why those sent so much. But a chain without that rule would run at its slowest host's rate.

## What went wrong, in order

**The first two versions took 11 to 16 s**, and stores sent up to 18 times the model. A host touched its whole 262 MB buffer
before its first pull. That took seconds, and not equally long everywhere, so healthy owners looked like laggards, then
their second sources did, and everyone went to the stores. Now pages are touched 2 MiB at a time, starting as soon as
the layout is known, and at most one source in 16 is passed over for being slow. That gave 7.5 and 6.5 s. The same
change removed a third buffer: a stager's peak fell from 823 to 577 MB.

**Guesses that changed nothing I could measure:**

| Guess | Versions after the first |
|---|---|
| As it was (BBR, 16 pulls from relays and 16 from stores) | 6.51 to 7.28 s |
| CUBIC | 6.52 to 7.09 s |
| 32 pulls from relays | 6.57 to 6.89 s |
| 32 from relays, 4 from stores | 6.34 to 6.73 s |
| 16 from relays, 4 from stores | 6.27 to 7.52 s |
| 20 and 4, exact dealing, and each host's first copy announced early | 6.38 to 7.26 s |

`SO_RCVLOWAT`, to wake a reader once for 256 KiB and not for each packet, didn't lower the stagers' 38 to 42 CPU-seconds a
version either. I kept it, the exact dealing and the early announcement on argument, not on a measured gain. Dealing
whole parcels would leave one host sending double when a cohort has about as many hosts as there are parcels.

Link counters every 150 ms showed 98% use in the middle of a sync. The loss was at the start, and in one or two hosts
that finished up to a second late.

**A cohort of 128 showed why.** With a 16 MB model at 25 Mbit/s (bound 5.24 s) the effect was large enough to trace, pull
by pull. The late hosts were the owners of the first parcels. Everyone asked them at once, over a second of parcels
queued on their links, and *their own requests* waited behind those. They were slow as receivers because they were popular
as senders.

| Change, each on top of the last | Versions after the first |
|---|---|
| None | 10.67, 9.95 s |
| The window opens in proportion to the parcels announced | 9.68 s |
| Sources strictly in ring order, not longest queue first | 8.06 s |
| A source has at most 16 parcels unacknowledged (and a window of 32) | 7.55, 7.59 s |
| At most 10 | 7.58, 6.83 s |
| At most 6 | 7.12, 6.77 s |

I took 8. `llama70b` went from 3.68–3.86 to 3.52–3.63 s, and `halvard` to 6.18–6.59 s. A write returns once the kernel has
the bytes, so the bound needs the socket's count of unacknowledged bytes, which has no event and is polled.

The same bound on stores fixed `hot-shard`, where 512 readers with no node ask two stores (bound 5.73 s). Before, they heard
nothing in the queue, gave up and asked again: 7.06 and 7.49 s, with up to 722 MB sent for 537 needed. After: 6.00 and
5.98 s, and 537 MB.

**Incast** (`--stores 4`) took 7.82 and 7.98 s. An extent is announced when both its stores have it, and each admitted
writers in its own order. With one order for all stores it took 7.42 and 7.78 s. Then the bound of 8 on a store's sends undid that: a median of 8.15 s on an idle VM. I had given stores
the relays' number without running this case. Writers fill those four links for 2.9 s, so I suppose that acknowledgements
come late and turns are held for too long. Run alternately, three times each, versions 2 and 3:

| A store's sends at a time | Sync, s |
|---|---|
| 8 | 7.88, 8.98; 8.31, 8.60; 7.88, 8.29 |
| **32** | **7.32, 7.45; 7.42, 7.64; 7.15, 7.23** |

With 32, one run each gave `hot-shard` 5.93 and 5.92 s, `halvard` 6.65 and 6.70 s, and `llama70b` 3.48 and 3.72 s, while the
test suite ran beside them.

## Choices made without a race

- **One request at a time on each pooled connection**, not multiplexing. Hanging up cancels, and really frees the slow
  link. The price is a connection for each pair of hosts in a cohort.
- **Strides travel with a request to a store.** Stores then need no layout and no demand.
- **A demand is independent of the layout**, so hosts find their cohort before the first publish.
- **The cohort isn't fixed for a version.** Hosts that start together would leave the first one alone in its cohort. A
  list that grows is dealt again, and one that shrinks isn't.
- **Taking parcels from a backlogged owner near the end** was not built. One parcel moved costs its second source a third
  of a second, which is twice the slack that it has.
