# Freeing the copies that repair has moved

## The problem

A store freed an extent only when its whole publish was dead. With 128 MiB pinned on four stores, the disks held 256 MiB,
320 MiB after a drain, and 406 MiB after another store had been away for 27 s (now 256 MiB throughout). A pinned version never gives that back.

"The publish is dead" is safe to act on from any leader at any time, because it never becomes false. "This store is no holder"
does become false: repair may move the copy back, and then finds it there and copies nothing.

## Options

| Option | Why not |
|---|---|
| Answer each heartbeat with the copies that the manifest doesn't name | A deposed leader's manifest is old. A repair that has been answered and not yet committed looks the same. |
| Free the copy when the `Move` is applied | The store that was left is usually down just then. It misses a writer's third copy, and a repair whose `Move` never committed. |
| Wait a minute first | It trusts a clock, and a paused process outlasts any wait. |
| Number each placement in the catalog | Sound, but it changes the stored format and every manifest for something rare. |
| **Fence the order at the store** | Chosen. It stores nothing. |

## The rule

A store becomes a holder of a committed extent only by answering a repair. The leader takes an inventory, commits an entry,
and then sees that the store is no holder and that none of its own repairs is running. Any `Move` that commits later rests on a repair
that began after that inventory. The store knows whether it has had one, and then refuses the order. So the order may arrive at any
time, from a leader that is long gone.

A read barrier looked like enough at first. It isn't: a leader that starts afresh within one term may have a `Move` of its earlier
self on the way, and a barrier doesn't wait for that. An entry does. It is a `Release` of no holds, so the log's format is unchanged, and
there is at most one a second.

The manifest being right doesn't make the holders' disks right. Both holders read their copies back first, and the stale copy is one of
the sources if they find damage. That costs two reads for each freed copy, inside repair's share.

Orders travel in the answer to a heartbeat, like those for dead publishes, so a store that refuses a catalog refuses both.

Readers need nothing new. One that finds a copy gone uses the other holder, and asks for the manifest again if both are gone.

## Files without a header

Such a file may hold any extent. It goes once its store has all that it should, including what open publishes had sent it before it
started, and no extent in the cluster is without a copy. So one lost extent keeps all such files until its version is removed.

## Checks

In 5,000 seeds of the simulation, stores freed 131,980 surplus copies and broke no promise. The fence refused all or part of 182
late orders, so the race is real. With the holders' checks taken out, 1 seed in 100 fails, which is why that mutant runs 1,000.
