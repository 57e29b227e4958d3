# A force makes a refused or overtaken publish the newest version

This bug is fixed. The last section says how.

## Found by

An independent tester of the core (a model). Release 0.3 does the same.

## How it shows

The leader is cut off from the other voters but not from the stores, and logs the commit of step 2 before it steps down. The others go on, and are
then lost. The old leader is forced.

| What the others did | After the force |
|---|---|
| Fenced the trainer, whose step 2 ended in `Conflict`. The stores freed it. | Step 2 is `latest`, and reads as lost. |
| Committed step 2 on its retry, and then steps 3 and 4 | Step 2 has a second, higher number. A worker at step 4 goes back to it, with no error. |

## Cause

A force [keeps the entries that the survivor doesn't know to be final](../forced-majority.md#the-survivors-last-entries), and numbers them above the leap.
There is a third history: the others committed step 2, acknowledged it, and did nothing more. There the force is right, and saves a
checkpoint. The survivor's log is the same in all three.

## What was weighed

The second and third histories were run side by side on real processes, 12 times each, and the force gave step 2 a new number in both. The rules below were checked against the code and these histories. None was built.

| Rule | Why not |
|---|---|
| Drop such entries if a store has seen a later leader | It has in the third history too, whose acknowledged commit would be lost. |
| Drop them if a store has seen a much longer log | A stamp has a length and its last leader's name. Holds, pins and other models make the log longer too. |
| Keep the commit under its old number | The others may have given that to other contents, as in the first history. |
| Drop a commit that its holders lack | That mends only the first history, and only once they have freed it. They also lack it if a repair or a drain has moved it, or if a disk comes late, and those versions can be read again. The force would have to wait for every store, and the lost voters are mostly stores too. |
| Have a client pass over a version whose publish precedes one that it has read | Only within one group is that certain, since a group that the lost voters fenced may publish on. A restarted rank knows nothing, so a replica's ranks would disagree. |

## What was tried

In the second history step 2 was acknowledged too, and it is the newest version that the survivor can save. So any rule that drops it loses a commit that
is kept today. It has to stay under its old number, and that takes proof that the lost voters gave it the same one.

A prototype took as proof that a store has extents of the group's next publish. It was a script around `force-majority`: it read the stores' extent headers,
and if it found such a publish, it marked the survivor's whole log as final in `log.progress`. Each history ran once with it, on real processes.

| What the others did | After the force |
|---|---|
| Committed step 2, and nothing more | Right. There is no proof, and step 2 gets a new number. |
| Committed steps 2 and 3 | Right. Step 2 stays version 2. |
| Committed step 2, and then step 3 from a new group | The bug stays. There is no proof, and step 2 is above the leap. |
| Reverted to step 1 as version 2, and committed steps 2 and 3 as versions 3 and 4 | **Worse than the bug.** Version 2 now names step 2, where it had named step 1. |

The stores have the same publishes in the second row and the last, and the survivor has the same commit in doubt. They show that it committed, and not under which number.
So the prototype was dropped.

What is left to try: stores keep on disk, by model, the numbers of the publishes that they were told are committed, and those that they were told are dead.
The survivor asks for those before it leads, keeps the numbers that they confirm, and drops only what they disprove. That changes the protocol and the stores' format, and helps only if such a store is up.

## Test

`test_a_force_does_not_make_an_overtaken_step_the_newest`, in `python/tests/faults/test_forced_entries.py`. It is expected to fail. Without its step 3 it is the third history, in which a fix must keep the commit.

## What to do

Follow [the guide](../../docs/operations/recovery.md#a-majority-of-voters-is-lost): look at any version above the leap before workers go on.

## How it ended

A force no longer decides. It [parks](../parked-commits.md) such a commit, and an operator promotes or discards it. `test_a_force_parks_a_commit_whether_or_not_the_lost_voters_went_past_it` runs the second and the third history.
