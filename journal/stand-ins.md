# A stand-in takes the delta of an absent holder

## The problem

A delta could only go onto its chain. So when a holder failed, [a successor copied the whole chain](sticky-holders.md) inside the writer's put, and every reader waited. On 12 machines a killed store
made a 2% step take 13.7 s, against 1.5 s. A store that was away for one second moved 24 times a step's bytes, and levelling then moved them back.

The roofline is the undisturbed sync, plus the time to notice the fault, plus one more put. The writers on the absent store's own host also send both copies over their link, which doubles their part of the publish.

## Options

| Option | Why not, or why |
|---|---|
| Always write three copies, and commit on two | No wait at all, but half as much disk again, and twice the bytes on each writer's link in every sync. |
| Commit on one copy | The next fault loses a version that readers have. |
| Name the successor as the holder at once, and let it copy in the background | The sync is quick, but a blink still moves a store's whole share, twice. |
| **The holder keeps its place, and the manifest also names who has its delta** | Chosen. A blink costs the deltas once more. |

An extent has one stand-in at most, and its other holder has the whole chain at the commit. So whole reads, the look at the files and the read-back need no joining. Joining is needed only after a second fault, and then repair's
climb does it, which could already take each step of a chain from another store. A read waits for that, as it does for any extent under repair.

The stand-in is a field beside the holders, where [the list of sources](lists-of-sources.md) had left a fourth place for it. Nearly every user of that list means the stores that own the chain, and would have had to filter.
That costs 24 bytes of memory for each extent of each version, and nothing in the log while nobody stands in.

## The waits behind a silent store

| Wait | Before | Now |
|---|---|---|
| A put to a holder that is paused or cut off, also on the writer's own host | 1.5 s, again every 10 s until the leader called it dead | Twice the usual and at least 0.3 s, once |
| A put to a holder that is slow, and sends keepalives | 5 s, or 2 s if its disk said so | The same |
| A put to a holder that has restarted, and reads each chain back first | The reading of its whole disk | None, once the leader has named the new process |
| The successor's hand-over, which asked the silent holder too | Up to 3 s, and then the chain's bytes | None. A stand-in asks nobody. |
| The leader's question to a holder that fell silent after its put | 1.5 s, or 5 s if it was slow, and then the hand-over | 0.3 s and four times the others' answers, and then one put |

"The usual" is the rank's slowest winning put of the last publish, scaled up for a longer delta. The other holder's time for the same delta would need no memory, but one holder is often behind a Unix socket and the other behind
a full link. It serves only as a second bound, for when everything is slow. A race in vain costs one delta and one log entry, so the factor is 2, where a whole extent has 3.

A publish calls the host's own node for nothing but its puts. Opening a writer still waits for that node.

## What it gained

Each figure is one run on one machine, with eight stores and every byte checked. The runs shared the machine with each other. The first column also lacks [the early commit](committed-then-saved.md), which shows in the undisturbed times.

| | Release 0.4.0 | Now |
|---|---|---|
| A store is away for 1 s: extra bytes between stores, in steps | 24 | About 1 |
| A rolling restart on 50 Mbit/s: median and worst sync, and undisturbed | 6 and 12 s, against 0.3 | 0.2 and 0.3 s, against 0.17 |
| A store is killed, paused or cut off, on 40 Mbit/s | Up to 10 s for these and the leader's faults, against 0.7 | 0.4, 1.4 and 1.3 s, against 0.4 |

Saving pays for it. On 12 machines, with a store away for 25 s and nobody waiting, versions were saved only after 72 to 80 s. Such a store counts as lost 5 s before it returns, so its chains are copied too.

## Traps

- **The absent holder's base can be freed.** The simulation found this in 3 of 100 seeds. A store keeps a base while a listed extent rests on it, and the absent holder has none that does. Retention keeps the version *before* an
  unsaved one, but after a revert or a removal the delta's parent is another. So a commit names the parents of its stand-ins, and the catalog refuses any but that version.
- **The writer runs ahead of repair.** After repair has replaced a holder in version 41, the writer has named the old one in 42. Levelling had the same problem, so it takes over the shift and tells the writer.
  It drops that shift when the old holder is back, or the chain could not return before the next publish.
- **A clean stop may be the leader's own.** So the announcement is a log entry, and the goodbye is answered only once that is applied.
- **A commit counted as every holder's word** until its next inventory, which made the status show two copies.
- **The one whole holder may be unable to read.** A scenario kills one holder and hangs the other's reads. The version committed and could never be saved, where the failing hand-over used to make the writer send it whole. That holder now reads
  one block before it confirms. If its disk hangs just after that, the version waits for one of the two stores.
- **Puts to a slow holder pile up** if none is cancelled. A holder has one open put for each extent, and gets what it has missed from repair.
- **The second holder leaves before the first has caught up.** The put names the earlier stand-ins, so the first fills its gap from them.

## One election in a rolling restart

A stopping leader handed over to the follower that was furthest ahead, which the restart often reached next. It now prefers the voter that started last.
If the leader is the first to restart, there is no such voter yet, and it changes twice.
