# Voter recovery

## The problem

Raft assumes that a voter never forgets a vote or an entry that it acknowledged. A voter restored from
an old disk has forgotten both and can't tell, so every start must be treated as a possible rollback.
We assume that one voter at a time has an old disk, from its rollback until it has caught up.

## The first rule, and how it failed

The design's rule was: read the vote and the last log id of a majority of the other voters, adopt the
highest vote, and don't vote or campaign until the log reaches the highest id. Working through it gave
three counterexamples. Each became a scenario in `crates/raft/src/sim/scenarios.rs`, and each
failed against a quick implementation of that rule.

| Sequence | Result | Scenario |
|---|---|---|
| All restart, and one voter has an entry that the others lack. They wait to reach it, which takes a leader, which takes their votes. | Stuck for good | `all_restart_with_an_entry_that_only_the_leader_has` |
| Five voters. R acknowledges an entry and is rolled back. It asks B, C and D, who don't have the entry yet. B then gets it, and the leader commits on its own copy, B's and R's lost one. R, C and D elect a leader without it. | Stale read | `a_forgotten_acknowledgement_that_the_leader_still_counts_is_not_lost` |
| Five voters. R votes for X and is rolled back. It asks three voters who haven't heard of X, and helps the old leader commit. B's late vote then elects X, which lacks the commit. | Stale read | `a_forgotten_vote_elects_nobody` |

The same implementation ended stuck in 157 of 200 random seeds. The two stale reads have one cause: a
promise can still be counted after the voter that made it has asked around and found no trace of it.

## Options

Only the first rule and the last option were built. The rest were rejected on paper.

| Option | Why not |
|---|---|
| Ask all the other voters | Safe, but one dead voter of five would block every restart. |
| Vote while recovering, but only for logs that reach the highest id seen | Cures the deadlock and neither stale read. |
| Wait out any campaign before asking | Depends on clocks, and a paused candidate breaks it. |
| Number each start, and discard promises from earlier ones | openraft can't take back an acknowledgement that it has counted, short of a new election at every restart. |
| **Count a recovering voter's vote only with a voter to spare** | Chosen. |

## The rule now

1. **Adopt.** Before it runs Raft, a voter hears from enough others to meet every quorum without itself
   (2 of 2, or 3 of 4) and adopts their highest vote. "Enough" is judged by the membership of the most
   advanced log among the answers, since its own membership may be old. From here on its answers to
   appends and to read-index heartbeats are sound: it refuses any leader that it ever helped depose.
2. **Suspect.** It stays a suspect until it has synced all that some leader, at or above the adopted
   vote, had at a moment after this start. That covers acknowledgements that the leader still counts.
3. **A voter to spare.** A suspect may vote and campaign, but an election that counts one needs 3 of 3,
   or 4 of 5. Those share two voters with any commit's quorum, and at most one of the two has forgotten.
   So a group in which all are suspects elects the longest log by itself.
4. **Vote twice.** A candidate asks every voter again once enough have agreed, and only second answers
   count. A vote that counts was therefore already held by a quorum, where step 1 finds it. This costs a
   round trip and no sync.
5. **Always joint.** Every change of voters goes through a joint membership. Quorums of memberships one
   step apart may share only the voter that has forgotten.

This is an argument and a simulation, not a proof.

## A backup from before a wipe

`reshard chaos` (seed 11, after 597 s) wiped a voter, let a new id replace it, and later restored a backup
from before the wipe. The leader refused the old id as removed, and the new one was gone with its disk. The group
ran on with 4 of 5 voters for good. The random simulation had missed this, because it drops a host's backups at a wipe.

| Option | Why not |
|---|---|
| The node drops its log and mints a new id | The id is the store's too, so its extents would count as lost. It needs a restart, and a second list of ids in the snapshot. |
| Don't remember voters that were replaced | The old disk would come back even after an operator had removed its successor. |
| **A former voter may return if another member is listed at its address** | Chosen. No format changes. |

The leader has just seen that the address answers with the old id, so the listed member is gone. The old id then joins
as a wiped voter does: as a learner until it is no suspect, then through a joint membership. To Raft it is one
rolled-back voter. A removal leaves no member at the address, so a removed voter stays out. If the host has since joined
again with an empty folder, its old disk may take that seat.

A log from before a forced majority is still refused, since it may hold commits that the group has lost. Forcing adds
2^20 to the term, which tells the two apart.

## Limits

- A restarted voter needs all 3 of 3, or 4 of 5, to be up. With three voters, a restart while another
  is wiped and not yet replaced stops the group until an operator forces a majority. The survivors
  can't rule out that the wiped voter and the restarted one held a commit between them.
- These rules believe a sole voter. [Refusing an old catalog](old-catalogs.md) checks it against the stores.
- Two old disks at once can lose a commit.

## The simulation

It runs openraft and this crate's code on a paused clock, with 3, 4 or 5 voters and 100 random steps a
seed: crashes that drop unsynced writes, rollbacks, wipes, failed and slow disks, clean stops, delays,
resets, and one-way and two-way partitions. It doesn't pause processes.

```
RESHARD_SIM_SEEDS=5000 RESHARD_SIM_REPLAYS=300 cargo test --release -p reshard-raft --lib sim::random -- --nocapture
```

5,000 seeds passed in 112 s on 8 threads, with 1,435,523 acknowledged writes, 1,471,604 reads, 69,545
rollbacks and 7,775 wipes. 290 seeds ran into the first limit above and were checked for safety alone;
the rest also had to recover fully. 300 seeds, run twice, gave the same history both times.

The first fault mix ran into that limit in 206 of 500 seeds and checked little after it. Now only one
seed in eight may restart one of three voters during a replacement.

The new mix is no weaker. Its checks are the same, every fault of the old one can still occur, and in 200 seeds it
catches the first four bugs below in 63, 63, 74 and 4 seeds, where the old mix does in 38, 32, 45 and 1. Neither catches
the last two.

Bugs put in on purpose, from `testing/mutants/`:

| Patch | Random seeds that fail, of 200 | Scenarios that fail |
|---|---|---|
| `rolled-back-voter-votes` | 64 | 3 |
| `voter-trusted-before-catching-up` | 63 | 3 |
| `deposed-leader-answers-reads` | 74 | 3 |
| `raft-entry-acknowledged-before-sync` | 4 | 2 |
| `highest-vote-not-adopted` | 0 | 1 |
| `forgotten-vote-counts` | 0 | 1 |

The last two rows show that random faults seldom reach the narrow races. Steps 1 and 4 rest on their
scenarios and on the argument.

## Election timing

In openraft one setting gives the election timeout, the time that a campaign may take, and the lease
without which a leader refuses writes. By its source, a value that fails over in a second restarts
every campaign before two one-second syncs can finish. So the lease is 20 s, and the timer and the
pre-vote are ours. The pre-vote also applies step 3.

The first timer doubled at each election and went back to 0.7 s at the next commit. That was a wrong
guess: with delays of up to a second each way, a leader lost its place in the middle of 20 writes, in
the 27th seed tried. Patience now follows the gaps between heartbeats and decays slowly, and 300 seeds of
that scenario pass.

| Case | Result |
|---|---|
| Leader crashes in a healthy group (simulated, 200 seeds) | A new one leads after 0.75 to 1.13 s, median 0.89 s |
| Three voters in one process, on 2 cores shared with 860 busy loops | Founded in 24 s; then 44 proposals in 45 s, none failed, one leader throughout |

## Noticing a damaged log

With one sync a commit, redb takes a damaged last commit for a torn one and silently goes back, which
is a rollback of our own making. Two-phase commit prevents that with a second sync. Instead, each
commit's number goes into a second file, unsynced, and a database that is behind it is refused.

| 2,000 proposals of 500 B, three voters on loopback, two runs on a busy machine (load over 80 on 32 cores) | Median | Fastest |
|---|---|---|
| One sync and the watermark | 1.27 ms, 1.47 ms | 0.70 ms, 0.64 ms |
| Two-phase commit | 1.94 ms, 1.84 ms | 0.83 ms, 0.81 ms |

`strace` counted 8,123 syncs for 8,000 entries written. A read barrier took a median of 0.25 ms. Of 65
flipped bits that were reported in a killed voter's file, 64 were caught only by the watermark. After
a power cut the watermark may lag. Damage to the last commit is then a plain rollback, which recovery covers.
