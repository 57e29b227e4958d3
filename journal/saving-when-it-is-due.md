# Saving when it is due

## The problem

Every commit began a pass, which reads a store's whole share. A step of 2% made the stores read 170 to 250 times its change, and cost them more processor time than the sync.

Worse, once a pass took about as long as a step, passes ran back to back, four chains at a time. Compaction ran one chain at a time, in a third of the time, and read each chain again. It starved, chains grew, and passes grew with them.
All chains then reached 64 deltas in the same version, and each was compacted inside its put. The trainer stopped for 10 to 35 s every 64 versions, and the disks held up to 16 models.

## The roofline

The promise is that the old bytes were read after the publish began, so no pass can cost less than one share. Only the number of passes can fall. Compaction needs one share read, one written and one read back, for every 8 to 32 versions.
The pass has made the first of those already. So *n* versions need `1 + 2n / period` shares and their deltas, where they took `n + 3n / period`. For eight steps of 2% that is 1.5 against 8.75.

## The decisions

**Versions share a pass unless something waits.** The leader begins one at a quarter of the trail, or after five minutes. `saving/due.rs` and `Model::awaits_saving` have what begins one at once.
Any trouble with a store does, so faults are handled as before.

**A caller that waits a step later.** It used to wait for nothing, and would now wait for a whole pass. The leader often doesn't even hear of that wait, since the next commit's answer has told the rank.
So a rank's receipt says that its caller has waited: for this publish if the wait began before the commit, and for the next 16 if it began after. A writer's first two versions are saved at once, since nothing can be known yet.
A checkpoint at every tenth step, which waits at once, thus leaves the other nine put off. The price is that a late wait is slow once, if none came in the 16 versions before. So is a `close()` long after the last publish.
The adapters needed no change: they wait for commits, and for saving only at a validation and at the end.

**The pass writes the base.** It copies each chunk out as it passes the oldest version that retention will keep, checks that against its seal, writes the file and reads it back. The old chain stays listed until the saving is logged,
so a crash at any moment finds it whole. A store with less than an eighth of its disk free leaves the fold until then, since it has both bases meanwhile.

**A pass that somebody waits for doesn't compact,** since that triples the time for those chains. It leaves them to the old background task, which the freeing of the old versions wakes. A trainer that always waits could starve that task again,
so such a pass does fold a chain that is a quarter of a period past its mark. A wait that comes during a pass that nobody waited for begins a new one, and the store ends the old. What was proven stays proven.

**Chains are full at different times.** One that has missed its fold is full at its next mark, so a put finds a 32nd of the chains full and never all.

**Disks that can't keep up slow every publish.** The gap between two answers is the last pass's time, or the running one's if that is longer, over the versions that fit in three eighths of the trail. Beyond three quarters it is half as wide again.
The leader holds back the *answer* and not the commit. By arithmetic, a held commit puts two gaps into each sync of a trainer that doesn't wait, and a held answer one. A few late stores slow nobody until the trail is three quarters full, and silent ones never.

**The limits that moved.**

| Limit | Was | Is | Why |
|---|---|---|---|
| Unsaved versions | 16, or one model | 32, or two models | At 50% changed one model is five versions, and passes that small spend the disk on bases. |
| Repair stops waiting for a restart | At 8 unsaved | At 16 | Eight may be put off when the store stops. |
| A version is overdue | 5 minutes after its commit | 5 minutes after it came due | Alerts on `unsaved_seconds` keep their meaning. |
| The scrub | Read what a pass had just read | Begins its gap again | It was a tenth of the reading at a step every 90 s, by arithmetic. |

Quotas never counted versions that wait for saving. A removed version, a refused publish and a store with less than a share of room each begin a pass, since saving frees room.

## What it gains

RESULTS

## What went wrong

- The first rule let a version with a stand-in wait like any other. Four stories of the simulation then found stand-ins that stayed for five minutes. Such a version is now due at once.
- The gap first grew without bound as the trail filled. The first overloaded pass, whose length nobody knows, then ended in a sync of 12.7 s in the simulation, where the steady ones took 4.2 s.
- The simulation's first slow disk served whole chains in turn, and so made every put wait for seconds. Tasks now share it in slices.
- The benchmark asked whether a deleted version had been saved. That is a late wait, so it would have turned off what it measured.
- Folding at the head of the pass would spare the next pass three deltas. It was dropped unbuilt: a retained version's delta would go with the old chain, and readers of a closed writer would read whole.
