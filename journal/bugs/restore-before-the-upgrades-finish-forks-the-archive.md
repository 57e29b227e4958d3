# A restore before the end of an upgrade forked the archive

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A cluster at feature level 1 restored the newest version, finished its upgrade, and trained on. Each later default restore had a
`Conflict`. A job of release 0.5 between two of 0.6 did the same.

## Cause

The log has no place for a descent at level 1. The missing record then passed for a start from scratch.

## Fix

A model that had versions before level 2 says in its manifests that it may follow more than it names. Such a series, or one of release 0.5,
supersedes one that had ended before it began, unless that has a higher number or either has a record of the other.
Refusing the restore would have broken what worked in 0.5. A note in the bucket would have needed a restore to write there.

## Test

`a_series_that_could_not_record_its_restore_supersedes_what_it_can_have_restored` in `crates/cli/tests/scenarios/resuming.rs`.
`only_a_model_with_versions_from_before_level_2_may_follow_more_than_it_says` in `crates/proto/tests/proto/archives.rs`.

## Cost

Clocks order these series, as in 0.5. So one that trained from scratch wins too, once its numbers have caught up. One that went back to an
older version is a `Conflict` until they have.
