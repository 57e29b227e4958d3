# Stores level out by themselves

## The problem

[Sticky holders](sticky-holders.md) never move a chain back. Each restart therefore emptied one store. A writer also shunned a failed store for 10 s, which
kept the emptiest stores from being the next heirs. The guide's rolling restart of six stores with 1.5 shares each failed publishes for good.

## Who moves a chain

| Option | Verdict |
|---|---|
| The writer returns to the placement of a whole extent | A base would be copied on the sync's path, and the writer knows nothing of other models or of room. |
| Repair moves the newest version, as for `drain` | Enough at one version in 90 s. At five in a second the writer has gone on before the move commits, and never follows. |
| **Repair moves the chain, and the leader tells the writer of the shift until it has followed** | The new store lacks at most a few deltas when the writer arrives. |

The leader weighs each model's newest version, with the mean length of its extents, since the catalog has no others. It plans in four passes, so that cheap
moves come first: back to a store that has older versions of the chain, home to the writer's own host, from a store above the mean, and from any.

## What would have gone wrong

- **A trainer host that has a store sends each delta once.** The first draft moved its chains away to level the stores, which doubles what that host sends.
  Ranks now name their own store, and a chain leaves it only if it is short of room or slow. So a job with few trainer hosts stays uneven, as it is first placed.
- **A store that the leader reaches and a writer doesn't** would get chains, lose them in the next sync, and get them again. Once a version has passed it by, it rests.
  At first the second such version did that, but a quick rank can have sent two before it hears: one that is about to commit, and the next. Now only publishes count
  that come after the one which was open a second after the writer was told.
  The simulation's judge didn't know that rule at first, and called 4 of 300 rolling restarts uneven. In the three that were traced, the only chain that could have moved was at home.
- **The status flickered.** A moved copy is in no inventory for half a second. The leader now takes the store's word for that long.
- **A moved copy was freed too soon.** Between its making and its move, the new copy counts as surplus, and that had started the grace of the old one. The
  simulation found it once moves were common. A move now starts the grace afresh.

## A rolling restart on small disks

Six stores, a 192 MiB model in 24 extents, 2% steps, and a restart every few seconds, on a busy machine. Each store has room for 11 bases, and starts with 8.

| Build | Result |
|---|---|
| Levelling and compaction for room | Publishes failed for good from the second restart on |
| Also: no leaking overdraft, headroom for a store's own chains, moves back that need no room, and a status that waits | 0 of 137 failed, and the fullest store ended with 1.3 shares |

The four were added together, so their separate gains are not known. The status waits for levelling only if the other stores couldn't take the fullest one's data twice over.
With the disks that `plan` prints they can, and a new store fails no check while it fills.

## A store that is restored from a backup

`status --check` passed 2.4 s after such a start, while the store lacked the last versions. Four things let it:

| Cause | Now |
|---|---|
| For 1.5 s after a commit, the holders' confirmations outweighed their inventories, even a new process's. | Only if they were asked after that process was first heard. |
| The last process's inventory stood until the next one's came. | Heartbeats and the direct question of each status name the process. |
| A store with no inventory yet counted as having everything. | It is not ready. |
| Files from the backup were listed as sound before any was read. | The status waits for the first scrub, which is no longer paced. |
