# Chains of deltas on a store

## The problem

A step that changes 2% of the weights was written whole to two disks: 102% of two copies for every version, and five
models' worth of disk at the default retention. On machines with 24 GB of disk, version 3 of a 140 GB model filled them.
A delta of such a step is about 1.2% of its extent.

## One file for each delta

| Option | For | Against |
|---|---|---|
| Patch the whole file in place | No chain | A torn write hits both copies at once, and retained versions need the old bytes. 2% of the elements touch every block. |
| Append to a log for each extent | Few files | It writes into blocks that were acknowledged. |
| One file for all the deltas of a publish | One sync | Chains are folded at different times, so no such file is ever wholly free. Repair would have to repack. |
| **A new file for each delta** | Nothing that was synced is touched. Freeing and repair go by file. | Two syncs for each: the file's and the folder's. |

Up to 64 deltas are written at once, and those that wait share one sync of the folder. Freed files of deltas aren't reused:
they differ in length, and few are freed in a run's first 32 versions, so new files have to be fast anyway. These options
were weighed, not timed against each other.

## Deltas name their parents

The first sketch gave each delta a pointer to its parent's copy, and let reference counts do the freeing. Compaction and
repair would then have to repoint children, and a restart would have to rebuild the pointers. So a delta only names a state,
and each use looks its chain up. A base that is mended or new serves every later version at once. Freeing marks from the
listed extents. A parent is always of an earlier publish, so no file can make a loop.

The catalog knows nothing of this. `rm`, pins and holds only change what is listed.

## Rules that were not obvious

| Rule | Without it |
|---|---|
| After a restart, a whole file frees its ancestors only once it is read back. | A compaction that a power cut tore has a good header. The leader's next word would free the only good bytes, on both stores, since both fold at the same point. |
| A put anchors its parent while it works. | The parent's version may be freed, or was never listed here, while its chain is being handed over. |
| A file never counts on top of a copy that is only in memory. | Repairing a version of memory durability would make a later one on the disk look safe. |
| The link is in the file twice. | A seal follows from an extent's bytes, but not from a delta's. Two lost headers would lose every later version. |
| Recent deltas stay only while their group is open. | A finished run, or an old pin, would keep eight deltas for ever that nothing rests on. |

## Mending

A delta has one checksum, yet a damaged one is still applied, and each chunk of the result is checked against the seal.
So the same delta may be damaged on both stores, as long as it is in different chunks.

Repair asks the other stores for their lineage of the state, and climbs it. Each step takes a delta's file as it is, or else
the state whole, chunk by chunk from whoever can rebuild that chunk. A failed step isn't the end, since a later state may be
whole somewhere. That covers stores which folded at different points, with no case of its own. A hand-over is the same climb.

## What it costs

A store can't check a delta, or the base below it, without reading that base, so it [does before each commit](bugs/damage-beyond-parity-is-inherited.md).
Damage in a chain reaches every later version, so the scrub reads chains every 15
minutes, where it reads other files every 6 hours.

Before a group's second version, a store used to prepare a spare file and a buffer for each extent. With deltas that is a
model's worth of zeros written for nothing. It now prepares 256 MiB at most until a second version has come whole.
