# The archive is ordered by descent

## The problem

[The archive](archive.md) took the last commit, by the clock, for its newest version. Testers rolled training back with it in three ways, each with exit code 0:
[a job that only reads](bugs/job-that-only-reads-rolls-the-archive-back.md), [a removed version](bugs/restore-brings-back-a-version-that-was-rolled-back.md) and [the trial of a backup](bugs/trial-of-a-backup-hijacks-the-archive.md).
A commit's time says nothing of what its author had seen.

## The options

I weighed these on paper, and built only the last.

| Option | Why not, or why |
|---|---|
| Keep the original's time in a restored version | It mends the job that only reads. Two jobs that both train still race in silence, on two hosts' clocks. |
| One object that names the head, written conditionally | A fork would fail the second job's uploads, and so lose its versions. |
| Each series names its parent | A fork that an operator has settled stays a fork. Deleting a series in the middle makes its parent a head again. |
| **A restore records the highest number of every series that it saw** | Whoever restores has passed over all of those, so later versions supersede them. Whatever was added since is a second head, and a `Conflict`. Each head tells the whole story, so old series may be deleted or damaged. That proved [wrong for a restored copy](bugs/deleting-an-old-series-rolls-training-back.md). |

The record travels in the restore's own commit. A second entry would have left a moment in which the version could be archived without it.
It counts only for versions from the restore on. Otherwise an old pinned version, uploaded late, would supersede work that came after it.

A restored version is a *copy* if the model had nothing but copies before. A restore over the model's own versions is a rollback, and counts as a revert does.
So is [an `archive restore` of any but the newest version over a copy](bugs/rollback-by-restore-in-a-job-is-undone.md).

A removal is an object of its own, since the listing shows it for free, and no version may be left whose manifest could carry it.

## A version goes by its origin

At first a copy was no head while its original was listed. That made two things of one version, and gave four bugs: the copy [took over once the original was deleted](bugs/deleting-an-old-series-rolls-training-back.md),
its [removal](bugs/removed-version-of-an-earlier-series-comes-back.md) and its [pins](bugs/jobs-pin-on-its-resumed-version-is-dropped.md) never reached the original, and [no manifest could name an older pinned version](bugs/checkpoint-id-on-an-older-version-is-not-resumed.md).
Now each version has one *origin*, the series and number of its first commit. Order, marks and pins all go by that. Most of these options too were weighed on paper.

| Question | Option | Why not, or why |
|---|---|---|
| What names a version? | Its original's id | The id has the series in it, so one cluster's two series give a version two ids. |
| | Its number and the time of its commit | Two clusters can share both. |
| | **The model's first series that ends at or after it, and its number** | The catalog knows that without the bucket. |
| What does a copy supersede? | Nothing | Deleting its original's series would make that series' parent a rival. |
| | **All that it saw, if it was the newest then** | That is just what its original superseded. |
| Whose pins count? | The last copy's | A job that only reads would undo a pin that the trainer set after it began, and two evaluations that pin different names would be a `Conflict`. |
| | The original's, with the changes of the copies that no other follows | Built first. Its test failed: a job lost a pin that it set after a later job had begun. |
| | **The original's, with each copy's changes since its own start** | Only a real disagreement is a `Conflict`. |
| Where are the pins stored? | In an object of their own | It could name a version that is never uploaded. |
| | **In the newest manifest, each on the last archived version that had it** | Listing only the present pins wasn't enough: uploads trail, so a pin that moves at each step would be in no manifest when the job is killed. |

## A descent is fixed at the commit

The catalog kept only the last restore, so [a later restore changed what earlier versions said](bugs/undone-restore-sends-a-requeued-job-back.md). Now a version has the descent of the last restore at or before it, for as long as it exists.
A record also speaks only of what its author could see:

| The record | Says nothing of | So |
|---|---|---|
| "It was the newest" | [Another archive](bugs/going-back-to-the-base-stops-the-next-job.md) | A restore over a copy is a copy only if it is the newest of the same archive. The catalog alone decides. |
| A job's name and id | [Whether the id is still there](bugs/requeued-job-fails-once-its-ids-series-is-deleted.md) | The job's own work is enough. |

## What it costs

- A manifest has about 20 bytes for each earlier series. Beyond 1,024 series it names only the heads.
- A cluster that trains from scratch on a used prefix no longer wins by being later. The next restore asks for `--id`.
- Series of release 0.5 have no record, and keep their order by the clock among themselves. So does a series that was running during the upgrade, until its model is restored. The format's number stays 1, since release 0.5 skips the new fields and marks.
