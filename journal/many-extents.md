# Many extents in one request

## The problem

Each extent cost each host 0.11 to 0.23 ms and two packets in a sparse sync, whatever had changed in it. The target has 30,720 extents. The aim was 0.02 ms, and next to nothing for an unchanged extent.

A profile of stagers with 4,096 extents of 2 KiB was flat: the allocator and copies had 19%, the kernel 17%, tokio 11%, and no function of ours had over 1% of its own. Two searches stood out, with 9% between them, and both grew with the square of the extents:
each announcement summed all earlier ones, and an owner summed its whole shelf after each arrival.

The roofline for an extent with a few changes is its digest in the request, and a cut of some 20 bytes with its checksum in the answer: about 60 bytes, and a few microseconds.

## What was built

| Hop | Before | Now |
|---|---|---|
| A request | Up to 64 orders, each with its holders' addresses, three hashes and its stencils | Up to 512. Holders and stencils are named once, and an order takes about 23 bytes. |
| An answer, from any tier | A message and a write for each parcel | Parcels of up to 64 KiB share a message of up to 256 KiB. One waits at most 2 ms for others, and a request's last waits for none. |
| Cutting | Another thread for each delta | Extents of up to 64 KiB are cut in place. An empty delta has one cut for all stencils, and needs no cutter. |
| A keeper whose extents others cut | A request for each delta | One for 32 |
| Announcements | Every 80 ms | The same, unless the deltas stand for under 4 MiB and under an eighth of the model |
| The shelf and the handover | Each arrival woke each reader's task. A message was joined in new memory. | They wake for 256 KiB or a 64th of the parcels. A message goes through a buffer of 256 KiB. |

Each parcel keeps its own checksum, and each cut its own value, so no check has changed. A keeper that has the deltas now cuts them at once. Before, one that had lost its bucket and had no base passed the order on.

## Figures

Eight writers publish 8 MiB of bf16 with 2% changed, in extents that were shortened for this. Eight hosts each want a quarter of every row, so of every extent. TLS is on, and the stores keep to memory.
All processes shared three cores of a machine whose load was about 110 on 32, so caches were cold. Old and new ran in turn. Each figure is a stager's processor time in the median of three syncs, with its heartbeats.

| ms for each extent | Before | Now |
|---|---|---|
| 4,096 extents, pulled as they are stored; two runs | 0.080, 0.112 | 0.048, 0.048 |
| The same, with nothing changed | | 0.047 |
| 4,096 extents, read after the commit, with no keepers | 0.079 | 0.021 |
| 256 extents, pulled as they are stored | 0.112 | 0.081 |

**So the aim is missed with default settings, and an unchanged extent is hardly cheaper.** A host receives half as many bytes in the first row. `small-version` takes 9 ms with both.
Among eight hosts each keeps an eighth of the extents, and these syncs include fetching their bases. That share falls as a fleet grows, but I measured no larger one.

Each step by itself, in single runs at other loads, so only roughly:

| | ms for each extent |
|---|---|
| Before | 0.15 |
| Shared orders and messages, cutting in place, and the two searches | 0.09 to 0.12 |
| And fewer announcements, and a keeper's requests for 32 | 0.09 |
| And smaller futures, and a shelf that is a list | 0.066, with half as many stores |

I had expected the first step to be enough. But the writers took 3 s over their extents, so an announcement had about 100, and an owner's request to a store under two. The cost had moved from extents to calls.
What is left is flat again: a fifth is the allocator and copies, with nearly 30 allocations for each extent.

## The cost of a byte

With 10% changed and extents of 32 MiB, stagers took 11 CPU-s for each GB that they received, against an aim of 4.5. Over half was cutting. Page faults were the largest other part, so I put large shelves in blocks with huge pages.
With the handover's buffer, that took 832, 891 and 897 ms a sync, against 852, 845 and 872 without: no gain. The blocks are in the commit "Touch less memory for each extent and each byte of patches", and were taken out again.
My next guess is the cutter's own memory, whose growth shows in the profile. It is dropped after 5 s, and so is touched afresh for every version of a real job.

## What was not built

- **Ranges in place of lists.** The extents that a host asks of one source aren't neighbours: owners and relays are dealt by the golden ratio, keepers by bucket and holders by writer. A range would save one or two of an order's 23 bytes.
  A parcel of many extents would save far more, since the scheduler, the shelf and a relay would then see it as one. It needs all three deals to go by ranges, and extents to be announced so.
- **Skipping unchanged extents.** I expected to compare the two manifests. But a digest hashes the extent's name, which has the publish in it, so an unchanged extent has a new digest. The catalog would have to record which extents were
  stored as empty deltas, with one value for each range that binds their old digests to their new ones. Until then an unchanged extent costs all but its cutting.
- **One cache for owners and keepers.** The reasons in [one-transfer-layer](one-transfer-layer.md#options) stand.
