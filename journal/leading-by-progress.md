# Proving that a leader works

Raft replaces a leader whose heartbeats stop. Five bugs had a leader whose heartbeats went on, or that never learnt that they had stopped:
behind a link that loses large packets, on a hung disk, or with a log that nobody reads.

The disk and the log needed one rule: nothing that ends a leadership may wait for either. The link took three designs.

| Option | Verdict |
|---|---|
| Step down when an entry isn't committed in time | The first plan. Any deadline deposes every leader of a group with slow disks, or one large entry on a slow link. Doubling the deadline doesn't converge, since each new leader starts afresh. |
| Step down when sending entries fails while heartbeats pass | Needs no deadline. But a leader that only can't *receive* large packets commits well, and hears no renewal, opening or inventory. |
| Pad every heartbeat | 100 kB/s on each link, for ever. |
| **Have a large message echoed every 5 s** | Covers both directions and an idle cluster, and lets the status name a follower's bad link too. |

A failed echo counts only if a small one passes right after it, [16 times over](bugs/busy-link-deposes-leaders.md). Otherwise a crashed follower or a partition would mark links
as bad, and the marks would delay the election after the heal.

Stepping down needed no new mechanism. A leader that no quorum answers already tells its followers so in its heartbeats, and they replace it.
A leader with bad links just stops counting their answers. It doesn't do so if the others are too few to elect anyone, as with two voters.

What is left: a leader whose Raft works while its catalog's task is stuck for some other reason keeps its seat. No such reason is known.
