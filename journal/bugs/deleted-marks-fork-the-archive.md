# Deleting the series that mark a removal forks the archive

## Found by

A developer (a model), with a tester's random chains of jobs.

## How it showed

One job published 1 and 2, a second only resumed 2, a third removed 2, and a fourth resumed 1. The first and third series were then
deleted. The next job had a `Conflict` between 1 and 2.

## Cause

Only the version's own series and the one that removed it had the mark. The second job's copy then counted again.

## Fix

Each removal also gets a mark outside all series, so a copy can't outlast it. A first fix marked each series that might have a copy,
and [starved the archive](removals-starve-the-archive.md).

We weighed letting the later of two heads that supersede each other win. That ends the `Conflict`, but without the fourth job the removed version would still come back, in silence.

## Test

`a_removal_outlasts_the_series_that_mark_it` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

One more small object for each removal, which stays when its series is deleted.
