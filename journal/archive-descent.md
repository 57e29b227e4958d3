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

A restored version is a *copy* if the model had nothing but copies before. A copy is no head while its original is listed. A restore over the model's own versions is a rollback, and counts as a revert does.

A removal is an object of its own, since the listing shows it for free, and no version may be left whose manifest could carry it.

## What it costs

- A manifest has about 20 bytes for each earlier series. Beyond 1,024 series it names only the heads.
- A cluster that trains from scratch on a used prefix no longer wins by being later. The next restore asks for `--id`.
- Series of release 0.5 have no record, and keep their order by the clock among themselves. So does a series that was running during the upgrade, until its model is restored. The format's number stays 1, since release 0.5 skips the new fields and marks.
