# A rollback lost a later job's pin that had moved on

## Found by

An independent tester of the archive's fixes (a model).

## How it showed

A job resumed 3, put `best` and `prod` on it, and later moved both to 4. A start from 3's original id had `best` on 1, and no `prod`.

## Cause

A resume looked for a pin's earlier place only in the version's own series.

## Fix

It looks back in each series that counts, at the last record from when the version was the newest there.

## Test

`a_rollback_has_a_later_jobs_pins_where_they_were_before_they_moved_on` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

A start from an older version may read a second record of each later series.
