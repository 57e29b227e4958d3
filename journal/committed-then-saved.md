# A version is committed first, and saved soon after

## The problem

Release 0.4 made each store read a delta's whole chain back before the commit, since [silent damage was inherited](bugs/damage-beyond-parity-is-inherited.md) and
[a delta was never checked against its seal](bugs/delta-is-not-checked-against-its-seal.md). That made every sparse sync cost the whole model. `real-slice` at 2 Gbit/s went from 0.39 s to 1.63 s. On 12 machines a sync took 4.0 s,
against 1.5 s with `--trust-disk`, and 3.6 s of it lay before the commit.

No tuning closes that gap. A store of the real job has 8.75 GB, which a disk of 3 GB/s reads in 2.9 s, while its deltas at 2% are about 0.1 GB.

## The options

| Option | A sync waits for | What is acknowledged | Verdict |
|---|---|---|---|
| Read back before the commit | The share | Two copies, read back | The problem. It stays as the fallback behind a full trail. |
| `--trust-disk` by default | The change | Two copies, of which one may have rotted 15 minutes ago | It weakens the first promise. |
| Acknowledge, then verify | The change | The same for some seconds | It weakens the first promise. |
| Read back between syncs, before the publish | The change | Copies that were read up to a step ago, and no rebuilt delta | It weakens the promise, and misses a wrong delta. |
| **Commit, then save** | The change | Two copies, read back | Chosen. It costs a third state. |

Only the first two and the last were built.

## The decisions inside it

**The stores say whether a version needs saving.** A holder answers the leader's question before the commit with `Unproven` if it has something to read back. Without such an answer the commit saves the version,
so whole versions and `--trust-disk` cost no round and no entry more. Reading small chains back within that question was considered and dropped: tests use small models, and would never have entered the window.

**One round for each model, and one pass for each store in it.** A pass proves the newest state of each extent first, and checks each unsaved seal on the way, while the chunk is in the core's cache.
Checking only the newest seal passes two deltas whose mistakes cancel. A store marks what it has proven, so asking again reads nothing. That lets the leader keep no results: after a failure or an election it asks all holders again.
The first plan was to remember each holder's yes. It would have saved a version on the word of a store that had lost its disk while the other was away.

**A pass gives way by an allowance, not by a share.** The compactor's rule, a third of a busy store's time, would start reading at the commit, just as readers pull. A wait for each chain would make saving about eight times slower on a store
that is never idle, by arithmetic. So a pass waits for lulls until it has waited as long as reading its bytes at 400 MB/s would take, 5 s at most, and then runs freely. A model of 1 MB waits 2.5 ms. A pass also stops giving way once the writers are eight publishes ahead.

**A full trail doesn't block a publish.** The first plan made a commit wait until fewer than 16 versions were unsaved. But versions whose two holders are both away are neither saved nor lost, so they would have stopped a trainer
that no longer needs those stores. Such a publish is read back before its commit instead, which bounds the trail just as well. Sixteen steps of 30 s outlast two passes and a repair. The bound also counts bytes, one model's worth,
since 16 versions that are mostly whole would take 16 shares of disk.

**A loss takes the holders' own word.** Repair's verdict rests on inventories, and a store's first heartbeat to a new leader may be older than the last commit. Since a loss is final, each holder must also have denied the extent in a pass, or have been replaced.

**A reader drops its base after any loss.** The first guess was that readers need no rule, since the next version brings the lost extents whole. But a reader leaves a piece alone if it already has the new sum,
and a wrong delta that passed the stores' check has the right sum by definition. Later versions would inherit the mistake. So each answer carries the model's count of losses, and a reader that has taken an unsaved version reads whole once that count grows.
Tracking which versions a base descends from would spare a few whole reads, after two faults.

**A rank asks only when its caller waits.** Each commit's answer lists the group's unsaved and lost versions, so a trainer that waits only for commits sends no further message, and still hears of a loss.
The leader can then take a question as a sign that somebody waits, and copy an absent holder's chains after 3 s instead of 20.

**The latest number doesn't fall back.** Reading the latest while it is lost gives `NotFound`, and names the newest saved version. Giving that version instead would break the promise that `latest` only grows.

## What it gains by itself

`reshard bench real-slice --link-mbit 2000`, on 32 AMD EPYC cores and one disk. Each cell has the medians of three runs, and the worst version of all three, in seconds.
The first row is the commit before this change, and was measured in an earlier sitting than the others.

| Case | Versions | Sync | Saved |
|---|---|---|---|
| Before | 14, back to back | 1.89, 1.98, 2.07; 2.47 | 1.71, 1.82, 1.90; 2.30 |
| After, with `--trust-disk` | 24, back to back | 0.48, 0.49, 0.49; 0.55 | 0.23, 0.23, 0.23; 0.29 |
| After | 6, one every 3 s | 0.48, 0.48, 0.48; 0.58 | 1.83, 1.88, 1.90; 2.29 |
| After | 24, back to back, about one a second | 0.52, 0.55, 0.61; 0.68 | 6.6, 6.8, 7.8; 11.4 |

- With time between steps, a sync is as quick as with `--trust-disk`. A version is saved about 0.4 s later than it used to commit, since the first six took 1.3 to 1.8 s. That is the wait for its own readers.
- Back to back, a sync is 8 to 24% slower than with `--trust-disk`. A pass needs about 2 s, and the lulls are too short for it, so it uses up its allowance and runs beside the syncs. It then takes about 5 s,
  and a version waits for up to two passes. The trail reached about 11 versions, and so never held up a commit. Fewer chains at once beside a sync might close the gap, and would lengthen the trail. That wasn't tried.
- The goal of 0.3 s is missed by what `--trust-disk` costs too: 0.2 s before the commit, and 0.28 s after it. Pulling ahead used to hide 0.1 s of the latter behind the read-back.
- A small model (`--quick`, 2% changed) syncs in 41 to 46 ms, from 47 to 66. It is saved after 70 to 75 ms, from 35 to 51, as seen by polling every 10 ms.

## What went wrong

- The first benchmark failed in every run, with its error discarded. The likely cause is [a save that deletes its own version](bugs/saved-version-is-not-found.md), and the runs passed once that was fixed.
- Two mutants survived their tests. The two wrong deltas of one test didn't cancel, and the other test's reader read whole for another reason. Both tests were rewritten.
- A test that spoiled both bases expected a loss, and got a saved version. It gets the loss once the stores are restarted first, since a store mends a file from its cache.
- The simulation catches eight of the twelve mutants. It misses the one that saves only while somebody waits. That one, and those for each seal, the trail's bound and the reader's base, have tests of their own.
