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
| The scrub | Read what a pass had just read | Counts a pass as a scrub, and waits for one that is to come | See below. A new file still has its first scrub, and no gap exceeds 15 minutes. |

Quotas never counted versions that wait for saving. A removed version, a refused publish and a store with less than a share of room each begin a pass, since saving frees room.

## What it gains

Four stores and eight ranks ran as processes on three cores of an overloaded machine, once for each row, so trust the bytes more than the times. Every read was checked.

A build with extents of 512 KiB capped each disk at 8 MB/s, so that reading a share took 2.1 s. The model had 32 MiB, and a step came every second, 144 times. The cap doesn't count reads of deltas. A range is over runs of 24 versions.

| Changed | Code | Median sync, s | Worst sync, s | Versions a second | Disks, in models |
|---|---|---|---|---|---|
| 2% | Before | 0.33 to 0.47 | 8.0 | 0.7 to 1.0 | 4.4 to 5.9 |
| 10% | Before | 0.36 to 0.69 | 11.4 | 0.6 to 1.0 | 5.5 to 8.9 |
| 10% | After | 0.36 to 0.41 | 0.56 | 1.0 | 5.5 to 5.6 |
| 50% | Before | 0.55 to 0.95 | 26.2 | 0.4 to 1.0 | 6.4 to 15.4 |
| 50% | After | 0.51 to 1.12 | 1.32 | 1.0 | 6.3 to 9.2 |

At 50% those disks are at their limit, and the second half of the run shared its cores with a test suite. Its slower syncs may be from either.

With no cap, 128 MiB and 2% changed, all stores read this much for each version:

| A step every | Before, MB | Shared passes, MB |
|---|---|---|
| 30 s, 40 versions | 455 | 107 |
| 90 s, 14 versions | 445 | 189 |

That missed the goals of a sixth and a quarter. The passes explain only about 50 and 88 MB, and the rest is the scrub of young files: with `--trust-disk` the stores read 73 to 122 MB. So the scrub now leaves a chain to the pass that is to come.
By arithmetic that gives 62 and 100 MB, but **it hasn't been measured**. The one run was starved of processor time, with syncs of up to 57 s, and read 183 and 400 MB. The likely cause is that stores which fall silent have everything saved at once.

In the table's runs, the stores' processor time fell only from 1.31 to 1.00 s and from 2.23 to 2.03 s. At this size most of it is spent idle, and with `--trust-disk` a step of 30 s took 0.83 s.

## What went wrong

- The first rule let a version with a stand-in wait like any other. Four stories of the simulation then found stand-ins that stayed for five minutes. Such a version is now due at once.
- The gap first grew without bound as the trail filled. The first overloaded pass, whose length nobody knows, then ended in a sync of 12.7 s in the simulation, where the steady ones took 4.2 s. With a bound the worst took 6.7 s.
- The simulation's first slow disk served whole chains in turn, and so made every put wait for seconds. Tasks now share it in slices. It then charged a task only at its next piece of work, [which made puts free](bugs/pass-outlasts-its-pace.md) once each call had its own task. With each result held until it is paid for, the steady syncs take 3.8 s and the worst 5.8 s.
- The benchmark asked whether a deleted version had been saved. That is a late wait, so it would have turned off what it measured.
- Folding at the head of the pass would spare the next pass three deltas. It was dropped unbuilt: a retained version's delta would go with the old chain, and readers of a closed writer would read whole.
