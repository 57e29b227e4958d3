# Refusing an old catalog

## The problem

[Voter recovery](voter-recovery.md) has a restarted voter check its disk against the other voters. A disk from a time
when that voter was the only one names no others, so it elected itself. With one such backup restored in a group of five,
`latest` fell from 6 to 1 for a connected client, and the cut-off side committed 2, 3 and 4 again. It happened with no
partition too: the voter heard of the newer membership, but campaigned on its own.

Raft doesn't mend this afterwards. The old disk's next term can be one that the same voter really led, so two different
entries have one id, and log matching takes them for the same. The voter then keeps a wrong catalog, and serves it when
it next leads.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A sole voter needs an operator at each start | A true one-voter cluster must restart by itself. |
| Nodes remember the highest term or index | A fork that runs long enough passes any number. |
| A sole voter jumps to a random term | Ids become unique, but a snapshot forgets the terms, so nobody can tell whether a state descends from another. |
| Keep the history's name in the catalog | It is needed before Raft runs, when only the snapshot has been applied. |
| **Name each stretch that a sole voter writes, beside the log, and make the stores witnesses** | Chosen. |

## The rules

1. **Lines.** A voter that starts to lead alone first records a branch: a random name, and the length of its log. A force
   opens an era. A group founded by several voters has neither. Voters exchange Raft messages only on the same line.
2. **Stamps.** Every answer of the leader carries its line and its length, and every call carries the caller's newest.
   The leader checks before it acts, so an old catalog commits nothing for such a caller and tells it to free nothing.
   Checking in the client would have been too late for writes, and would have sent it the whole list of branches.
3. **Witnesses.** A sole voter asks every store in its log, every address in its URL and every node that calls it. It
   goes on asking the silent ones while it leads. A stamp that it doesn't cover stops it, and is saved.
4. **Giving way.** A voter drops its log for another line if that line has all its commits, or if it was alone and the
   other has several voters. To Raft it is then a voter rolled back to nothing, which recovery already covers. It does
   this inside the process, since exiting would take the store down and need a supervisor.

Only a `node` credential can stop a voter. A reader's stamp gets only that reader refused.

## How many witnesses

Since release 0.4.0 [one known node is enough to wait for](bugs/restored-voter-acknowledges-and-drops.md), and [groups name their history too](named-reigns.md).

| A sole voter leads after hearing from | Fails when |
|---|---|
| Nobody, after a wait | It is cut off from all, with a new client. So does any start in which it comes up first. |
| Most stores | Stores came and went with a job, and were never removed. |
| **One store, if it knows two or more** | The one that answers is itself from before the backup. |

With two or more other stores all silent, a cluster can't publish and can read little, so the wait costs little.
`force-majority` ends it. A force excuses the voters that it drops, or three voters that all store could never be forced.

A disk that knows at most one other store can still lead while it is cut off, for clients that have seen nothing. It
listens for 0.6 s first, in which a leader that lists it calls six times.

## What a node saves

A sync at each heartbeat would compete with extents. With several voters, any stamp from after they joined stops an old
sole disk, so a node saves only when the line or the voters change. With one voter it saves each change, at most four times
a second. The file has a checksum, because a flipped bit in the era would stop a sound catalog for good.

## Wrong guesses

- That an uncommitted membership in another voter's log proves a disk old. Followers sync before the leader does, so a
  sound sole voter can lack an entry that its learner has. Only commits count as proof.
- That the guard belonged at the start alone. A voter that replays the log from nothing passes through the time when it
  was alone, and could campaign at that moment.

## The simulation

`sim::members` has seven hosts that all store. A seed plays 14 episodes under load: voters join, leave, restart, are
restored from a backup of any age, are forced once or twice, and lose single links. The callers there have seen nothing,
which is the hardest case. Each era must be linearizable, no number may name two values, and each episode must end with
all agreed. A disk that can't know better isn't judged while it is alone, but must leave no trace.

```
RESHARD_SIM_SEEDS=5000 cargo test -p reshard-raft --lib sim::members -- --nocapture
```

5,000 seeds passed, with 2,937,858 acknowledged writes, 41,716 voters added or removed, 21,084 restores, 8,997 forces and
4,328 broken links. In 120 restores a disk that couldn't know better committed alone, and then gave way.

| Patch | Random seeds that fail, of 16 | Scenarios that fail |
|---|---|---|
| `old-disk-leads-alone` | 5 | 2 |
| `second-force-reuses-numbers` | 3 | 0 |
| `force-trusts-its-last-entries` | 1 | 1 |
| `forked-voter-keeps-its-log` | 0 | 1 |

It found two faults in the design of [forced majorities](forced-majority.md). Two of its first 1,500 seeds failed through
its own mistakes: it expected a force to keep an entry that the survivor had applied but not synced, and it took a fork
that had applied nothing yet for a follower.
