# A restore before the end of an upgrade forks the archive

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A cluster at feature level 1 restored the newest version of a 0.6 job, finished its upgrade, and trained on. Each later default restore had a
`Conflict`. A job of release 0.5 between two of 0.6 did the same.

## Cause

The log has no place for a descent at level 1. The missing record then passes for a start from scratch.

## Fix

A series without a descent follows a rival if it has that version itself: the same number, run, step, meta, layout and checksums. If it has nothing later, it is only a copy.
That covers a job of 0.5 that only reads, and a cluster that had its archive before the restore.

**What stays open.** If only later versions were archived, as in a job of 0.5 that trains, the bucket has just what a run from scratch would leave. A job that starts with `--id` and publishes ends the conflict.

We wrote a rule by which such a series supersedes one that had ended before it began, by the stores' clocks, unless that has a higher number.
We dropped it: a run from scratch would win in silence once its numbers had caught up, which is worse than this refusal.
Refusing the restore would break what worked in 0.5. A note in the bucket would need a restore to write there, which 0.5 never will.

## Test

`a_series_without_a_descent_follows_only_a_version_that_it_has_bit_for_bit` in `crates/cli/tests/scenarios/resuming.rs`.
`a_job_that_could_not_record_its_restore_leaves_a_newest_version` there is expected to fail.

## Cost

Such a rival takes one small read for each extent of both versions. The series hands on only its own pins, since it was given none.
