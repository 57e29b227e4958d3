# Deleting the series that mark a removal forks the archive

## Found by

A developer (a model), with a tester's random chains of jobs.

## How it showed

One job published 1 and 2, a second only resumed 2, a third removed 2, and a fourth resumed 1. The first and third series were then
deleted. The next job had a `Conflict` between 1 and 2.

## Cause

From reading: only the version's own series and the one that removed it have the mark. The second job's copy then counts again.

## Fix

It is open, and nothing has been tried. `--id` chooses a version.

## Test

`a_removal_outlasts_the_series_that_mark_it` in `crates/cli/tests/scenarios/resuming.rs` is expected to fail.

## Cost

None.
