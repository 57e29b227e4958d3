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

Stores keep a running trainer's last 24 deltas whatever the retention, and merging needs no base. Beyond that the site takes the version whole, unless its own is pinned or held.
I rejected holding each site's last version for it: a site that never returns would then keep disk at the trainer's.
