# A force stops the archives

## The problem

The voters that a force loses may have archived versions and pins that the survivor lacks. In 0.6 the survivor went on in the same series, and the catalog guessed when its pins should replace theirs:
at the first change of a pin, or at the first upload of a new version. Each fix of that guess left another case:

| Case | Result |
|---|---|
| [The survivor is from before an upgrade's finish](bugs/force-from-before-finish-rewinds-archived-pins.md), or [a pinned version was waiting](bugs/force-keeps-a-waiting-pin-out-of-the-archive.md) | The next job gets older pins. |
| [A parked commit is discarded](bugs/discarded-commit-is-resumed.md) | The next job resumes it. |
| [A job had moved a pin](bugs/force-makes-inherited-pins-conflict.md) | The next job has a conflict that isn't one. |

## The rule

A force stops every archive, so the bucket stays as the lost voters left it, and `archive wait` and `job finish` fail. An operator's `configure --archive` then does three things in one entry:

1. If the model has no version from after the force, it commits the newest one again. No record of the lost voters, and no change by an earlier job, speaks for that version.
2. It begins a new series, which follows the old one only as far as the survivor had come. A later version there is a rival, and is never passed over in silence.
3. It sets every pin anew, above any number that the lost voters can have used. That matters if the new version is removed, and a job goes back to an older one.

The client first lists the bucket, and refuses if there is such a rival. The operator restores it, or has it marked as removed with `--overrule-lost`.

## The options

Only the last of each question was built, unless its row says otherwise.

| Question | Option | Why not, or why |
|---|---|---|
| What follows the stop? | Just what follows a restore | The old series' last record still speaks for the survivor's newest version, so the job gets the lost pins. |
| | The same series, with all pins set anew | It saves a whole upload. But a lost `rm` has marked versions in that series, and a job's changes of pins would still conflict. |
| | The newest version gets a new origin, and no new number | Two series would have an original of one number, and `rm` would mark only one. |
| | **A revert and a new series** | |
| Who reverts? | The client, before it configures | A trainer's commit between the two calls would be rolled back. |
| | **The entry that configures** | It can't ask the holders to confirm, so it takes only a saved version. |
| What overrules a lost version? | The new series follows all numbers up to the force's leap | An `rm` of the new version would bring the discarded commit back. |
| | **A mark of removal** | The operator has been told which version it hides, and `--version` still restores that. |
| Who looks at the bucket? | A store, at the leader's order | The archive could then go on by itself where nothing was lost. It takes a new order, entry and state, and a late upload could come after the look. |
| | The command | It was built first. Python [went on unwarned](bugs/python-sets-a-forced-archive-unchecked.md), and the next job asked for an id. |
| | **The client's `configure`** | Every interface passes through it. The client so depends on the archive's crate. |

## What the test found

`crates/leader/tests/forced_archives.rs` takes random commits, pins, removals and uploads, forces a survivor that lags by up to 11 steps, and promotes or discards its parked commit.
The leader's orders go to a real bucket. The bucket must not change before `configure`, and afterwards a job must get just the cluster's newest version and pins. It then removes the newest version, and checks again.

The checks before the removal never failed. The last one did, at the fourth seed: the lost voters had removed a version that the survivor still had, and the job passed over it.
I had expected the force to undo that removal. It stands, as it does after a backup's restore, and a user did ask for it. So that check leaves out runs with such a mark.

It failed again at seed 544 of a longer run. The lost voters had set a pin on an old version and then moved it on. A job that resumes an older version looks back for such pins, and only a change under the same name could end one.
Now any later series that had all pins, and lacks that name, ends it.

At seed 1,052 the survivor removed a version that only the lost voters had archived, and so wrote no mark. Now every removal between a force and the next series gets one. CI runs 60 seeds and those two. Seeds 1,040 to 2,000 then passed.

## What it costs

- One more step in a recovery, and until it is taken nothing is archived. `status` and the metric of failing archives say so.
- The new series uploads the newest and the pinned versions whole.
- I had hoped to delete the guess, about 65 lines of `archived_pins.rs`. It must stay for the logs that 0.6 wrote after a force, since voters replay those from different snapshots. No new force reaches it, and the raise to level 3 stops any archive for which it still waits.
