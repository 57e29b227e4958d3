# Catching up with one change

## The problem

A store merged several deltas only when it cut them for a reader. A keeper takes them uncut, so a site that had been cut off would take them all. And a reader whose deltas were gone pulled everything, even from a pinned base that the stores still had.

## Merging

Steps add up, so a store merges deltas without reading their base. The result is byte for byte what the writer's encoder makes of the two states. No digest can vouch for it, so the store compares its value with the sum of the deltas' values.

In the simulation, twelve steps of 10% crossed as 81 kB, against 241 kB singly and 358 kB whole and coded.
Up to four deltas cross singly, because keepers serve readers at the versions between from them.

## The difference of two states

If no deltas lead from the reader's version, a store that can rebuild both states encodes their difference, and proves it against the seal as it would a writer's whole extent. That works in both directions, and across dense versions.
It reads twice as much from the disk as a whole read does. I didn't time it, and on a fast link it may be the slower way.

A store knows no layouts, so it takes the lanes from the later state's own delta. An extent that came whole has none, which also spares dense models the attempt.

## When retention has passed the site's version

Stores keep a running trainer's last 24 deltas whatever the retention, and merging needs no base. Beyond that the site took the version whole, unless its own was pinned or held.
I rejected holding each site's last version for it: a site that never returns would then keep disk at the trainer's.

## A load that spans more than 24 versions

That rule had a trap. A site whose whole read takes longer than 24 steps has lost its deltas when it ends, reads whole again, and so on for ever. A terabyte on 10 Gbit/s takes 22 steps of 30 s, and in bf16 it is 36.

| Option | Why, or why not |
|---|---|
| A lease on the site's base | It keeps a whole version, which the site doesn't need, and a full disk would stop the trainer. |
| Keepers fetch each delta during the load | The load gets longer by every delta, unmerged, and a site that is cut off gains nothing. Not built. |
| Stores always keep a model's bytes of deltas | Every cluster would pay a share of disk for a case that few have. |
| The site reports its oldest base | One reader that stays on an old version for good would keep a model's bytes in vain. |
| **Far hosts report all their readers' bases, and a store keeps the deltas that lead from any of them** | Chosen. A base that is out of reach costs nothing. |

A chain keeps at most its extent's bytes, and 512 files, since a frozen extent's empty deltas are files too. The leader passes on a site's 32 oldest bases. They are the same kind of deltas as the 24, so the rule that drops those for room drops these.

| In the simulation, the second read of a far site, in models crossed | Before | Now |
|---|---|---|
| After 60 versions of 0.5% | 0.68, which is the whole model, coded | 0.08 |
| After 200 versions of 0.1% | 0.68 | 0.07 |

On real processes, one run of `far-long-load` on a busy machine, the second read crossed 0.12 models in 2.0 s. With release 0.6 it crossed 0.67 in 9.6 s.

A new leader hasn't heard of all bases, so at first it said nothing of them for 8 s. A load that began in that time, with five versions a second, lost the deltas of three extents in eight. Now it names those that it knows, and stores add them to the ones that they have.
When repair moved chains during the load, two extents of eight came whole: their new holder had only the recent deltas, and was asked first. A far keeper that is several versions behind now asks both holders for deltas before it takes an extent whole.
Those moves were levelling's, and it was undoing the writer's. The simulation's deposed leader had gone on answering heartbeats for 3.7 s, so its successor hadn't heard from all stores within its 3 s.
The next version handed four chains from two sound stores to a third, which then had all eight, and levelling sent them back. That cost only copies. With both holders asked, the second read crosses 0.05 models on each of twelve seeds.
A site that is cut off while the leader changes still loses its deltas, as does a loader whose node restarts.
