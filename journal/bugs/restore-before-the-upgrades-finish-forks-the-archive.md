# A restore before the end of an upgrade forks the archive

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A cluster at feature level 1 restored the newest version of a 0.6 job, finished its upgrade, and trained on. Each later default restore had a
`Conflict`. A job of release 0.5 between two of 0.6 did the same.

## Cause

The log has no place for a descent at level 1. The missing record then passes for a start from scratch.

## Fix

It is open. A job that starts with `--id` and publishes ends the conflict.

We wrote a rule by which such a series supersedes one that had ended before it began, by the stores' clocks, unless that has a higher number.
We dropped it: a run from scratch would win in silence once its numbers had caught up, which is worse than this refusal.
Refusing the restore would break what worked in 0.5. A note in the bucket would need a restore to write there.

We also let such a series follow a rival that it has itself, bit for bit. We undid that, since [the next job then lost pins in silence](pin-of-a-job-of-0-5-is-dropped.md).

## Test

`a_job_that_could_not_record_its_restore_leaves_a_newest_version` in `crates/cli/tests/scenarios/resuming.rs`, which is expected to fail.

## Cost

None.

## Closed in 0.7

[No cluster runs at level 1 any more](../the-full-stop.md), so every restore records its descent. An archive that an earlier release has forked still needs one `--id`, which the upgrading page says.
The expected failure is now `an_id_ends_the_fork_of_a_job_that_could_not_record_its_restore`.
