# Announcing whole extents sooner

## The problem

Fleets with unequal demands took 1.3 to 1.9 times their link bound from four stores, against an aim of 1.3. A trace of `experts` showed owners taking extents in five bursts, 250 ms apart, which was the longest wait of an announcement.

## What was tried

Each figure is one run's median sync over the link bound, with `--stores 4 --link-mbit 375`. Three workloads ran side by side on 32 cores.

| Change | `experts` | `overlapping` | `pipeline-stages` |
|---|---|---|---|
| None | 1.66 | 1.63 | 1.89 |
| Announce within 50 ms | 1.52 | 1.44 | 1.70 |
| A store admits 3 extents at a time, not 8 | 1.70 | 1.66 | 1.84 |
| Both | 1.50 | 1.53 | 1.66 |
| Both, and 80 requests to owners, not 20 | 1.52 | 1.56 | 1.72 |
| Both, and 4 or 16 turns to send, not 8 | 1.48, 1.51 | 1.51, 1.53 | 1.74, 1.72 |
| Both, and hosts borrow stores from 60 ms on, not 300 | 1.47 | 1.56 | 1.70 |
| The rule below, in a later run with keepers | 1.51 | 1.64 | 1.86 |

Only the announcements gained. An extent now waits for a sixteenth of the publish's time so far, and 2 ms for each host that must be told, within 50 and 250 ms. So long publishes and large fleets cost the leader what they did.

In the last run `many-groups` took 1.22 and `replicas` 1.26, against 1.34 and 1.31 before. **The other three miss the aim**, and two lost their gain. I don't know whether keepers, the longer wait or chance took it.

## What is left

The stores' links carry two copies, so `pipeline-stages` commits only at 1.24 times the bound, and its last extents then have two hops to go. If writers sent all first copies first, and an extent were announced with one copy, hosts would know of everything in half that time. That was not built.
