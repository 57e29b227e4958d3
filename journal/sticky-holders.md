# An extent stays with the stores that have its chain

For a holder that is away or slow, this is superseded by [stand-ins](stand-ins.md).

## The problem

Placement was a function of the host, the extent and the list of stores. When every version was stored whole, a change of
holder cost little. With chains it costs a base. One store of the 140 GB job has 272 chains, 8.75 GB in all. The trainer
beside it would need 17 s to send its half again, and a store that returned would have been sent all of them once more.

## The choice

| Rule | Gain by itself |
|---|---|
| An extent goes to its parent's holders. A new holder takes the chain from the survivor. | The writer sends only deltas when a store dies, and nothing moves when it returns. |
| New holders take turns by the extent's index. | The busiest takes 16 chains, not over 136 (below). |
| A store on a chain is raced after 5 s, not 1 s. Only whole extents set the measure of slowness. | A hand-over isn't raced by a second one. A dense step after sparse ones isn't measured against deltas. |
| The leader tells each rank its extents in the newest version: at `open`, every 5 s, and when one has moved. | A relaunched trainer continues the chains, and a running one follows repair and drains. Nothing is asked on the sync's path. |
| Repair takes one version of an extent at a time, the newest first, to a store that holds a neighbouring version. | With four versions kept, a base is copied once, not up to four times. |

A dense extent has no use for a chain. It is placed as before, on its own host first.

## Spreading a dead store's chains

The most chains that one store takes, over every choice of the dead store. They were counted from the rules, for writers on
the stores' hosts and for writers elsewhere.

| Stores, extents for each | Mean | Index modulo the candidates | Index times the golden ratio |
|---|---|---|---|
| 32, 136 | 8.8 | 21, 14 | 16, 15 |
| 12, 136 | 24.7 | 29, 37 | 37, 31 |
| 4, 136 | 90.7 | 92, 136 | 92, 92 |
| 64, 64 | 2.0 | 3, 4 | 5, 6 |

The ring that places first versions is far worse: the store after the dead one gets all of its 136 second copies. I
expected the plain modulus to be even, but the dead store's extents come at strides that resonate with it. The golden ratio is no
better on the whole, but it is on the target job and on small clusters. 16 chains are 0.5 GB, or 2.1 s at 2 Gbit/s. An exact
split would need the leader, on the sync's path.

## Costs

- A store that has returned, or is new, gets no chain from writers. [Levelling](levelling.md) came later, for that.
- A trainer that is relaunched on other hosts keeps the old holders, so both of its copies cross its link.
- One failed put shuns a store for 10 s. If the failure was a hiccup, that rank's chains have still moved.
