# Where deltas are made

This is the path of releases 0.1.0 and 0.2.0. Release 0.3.0 replaced it: see [one-snapshot.md](one-snapshot.md),
[chains.md](chains.md) and [cutting-deltas.md](cutting-deltas.md).

## The problem

A step changes a few percent of the elements, all over the tensors. Skipping equal chunks saves nothing, and no full
transfer beats the link bound. A wrong or doubled delta would make weights drift without anyone noticing.

## The choice

Deltas are made on bytes, between two parcels of the same name but for the digest: the same layout, demand and index. So
the planner doesn't know of them, and they work for packed parcels as for whole extents.

| Hop | Who encodes | Base |
|---|---|---|
| Rank to a remote store | The rank, once for all stores | Its previous snapshot. The store says whether it has that extent. |
| Store to a host | The store, with the last 16 MiB of deltas kept for other askers | The extent that the host names |
| Relay | Nobody: the owner keeps the delta that it got. It encodes only for an asker with another base. | The asker's newest complete staging |

A delta is never applied in place. The receiver writes base plus delta into another buffer, and checks the checksum of the
result, which the sender took of the full bytes. So a missed, doubled or damaged delta can only cost a second pull. There
is no chain and no state to keep in step: the asker names its base in each request.

The choice is made for each parcel: a delta is sent if it is at most half the size, and sampling rejects a dense change in
microseconds. It doesn't look at the link's speed.

Placement keeps an extent on the same two stores from version to version, and dead stores keep their place in the ring,
because a store without the base must take the extent in full.

## Not built

**Deltas on disk.** Every version is stored whole, so deleting, repair and restart know nothing of deltas. With 2% changed
at 375 Mbit/s, the commit took 0.34 to 0.40 s of a sync of 0.85 to 0.92 s (busy machine, 32 stores on one disk). At real
sizes that share will be larger, since disks aren't scaled in the model, and this is the next thing to build.

**Patching the older buffer in place** would save copying 262 MB for each host, but needs the delta across two versions.

## Costs

A rank keeps two snapshots and a stager two buffers. `no_delta` gives both back.
