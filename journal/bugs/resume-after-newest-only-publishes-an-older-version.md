# A resume after `--newest-only` published an older version

## Found by

An independent tester of the operator's tools (a model).

## How it showed

`job resume` after `job resume --newest-only` on one cluster made an older pinned version the latest for a moment.

## Cause

Numbers only grow, so the older version took the next one. The newest was then restored again above it.

## Fix

If the model's latest version is the one to resume, and an older pinned one is missing, `job resume` fails with `Conflict`. That version can no longer have its number.

## Test

`a_second_resume_makes_no_older_version_the_latest` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

One more request to the catalog for each model.
