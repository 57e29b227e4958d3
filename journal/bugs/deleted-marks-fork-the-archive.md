# Deleting the series that mark a removal forks the archive

## Found by

A developer (a model), with a tester's random chains of jobs.

## How it showed

One job published 1 and 2, a second only resumed 2, a third removed 2, and a fourth resumed 1. The first and third series were then
deleted. The next job had a `Conflict` between 1 and 2.

## Cause

Only the version's own series and the one that removed it had the mark. The second job's copy then counted again.

## Fix

Each series that may have a copy gets a mark of its own, so a copy can't outlast its mark. A removal lists the model's manifests after it has marked
the origin, and a copy looks for the origin's mark after its manifest is up. So whichever comes second writes the mark.

We weighed letting the later of two heads that supersede each other win. That ends the `Conflict`, but without the fourth job the removed version would still come back, in silence.

## Test

`a_removal_outlasts_the_series_that_mark_it` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

A removal takes a listing, and one small object in each series that has reached its number. A copy's upload takes one more request.
