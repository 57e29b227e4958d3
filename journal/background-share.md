# A share of the time for repair and the scrub

For repair, this is superseded by [giving-way](giving-way.md).

## The problem

Before each extent, repair waited up to 2 s for the store to be idle for 150 ms, and the scrub up to 1 s. The waits were chosen
for extents of 32 MiB. A trainer that publishes 4 KiB ten times a second never leaves 150 ms, so a store repaired one extent a second
whatever its size.

| A store with tiny extents is wiped, of 600 versions | Idle | With that trainer |
|---|---|---|
| Fixed waits | 5 s | 426 extents left after 64 s |
| Waits in proportion | 6 s | 6 s |

Each is one run on a busy machine, and includes 4 s that the script sleeps. The second row is a debug build.
An earlier run of it took 60 s, while the machine's disk was full and the stores refused writes.

## Options

| Option | Why not |
|---|---|
| Never wait | A lost store's copies would compete with a sync for the same links. |
| Wait in proportion to the bytes | It needs a rate, which differs a hundredfold between clusters, and tiny extents cost syncs and not bytes. |
| Count a store as busy only above some rate | The same number is needed, and repair starves above it. |
| **Wait in proportion to the time that the last extent took** | Chosen. It needs no rate. |

Repair gets a quarter of a busy store's time, and the scrub a third of its speed. The old waits remain as upper bounds. The third is what
the scrub had for extents of 32 MiB. The quarter is a judgement: its effect on a sync was not measured. Repair of a large extent on a fast link
now waits less than it did.

The scrub also synced each file and the folder every time. It now does so only for a file that an earlier process wrote. Its 64 MB/s
could not read more than 1.4 TB in six hours, so the rate now grows with the store.

## What overdue means

"A copy has been due for a minute" would fail `status --check` for hours after each restart of a large store, since everything is due
then, and would stop every rolling restart. So the scrub is measured against its guaranteed pace: each copy that it reads buys it time, it can
save up no more than a minute, and it is overdue when the time runs out. A disk that hangs or crawls shows, and a long queue doesn't.

An extent with one copy failed the check already. What passed was a drain that could not proceed, and two copies that had ended up
on one host. The first is overdue after a minute in which no copy was made, and the second now counts as one copy.
