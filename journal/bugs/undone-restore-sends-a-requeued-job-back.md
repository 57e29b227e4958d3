# An undone restore sent a requeued job back to its id

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A job with `--id` trained to step 15, ran `archive restore`, and removed that version again. Its requeued run started from step 2,
with exit code 0. A kill before the restored version was uploaded did the same. Without `--id`, each later job had a `Conflict`.

## Cause

The catalog remembered only the last restore. A manifest of an earlier version that was written after it named no series and no job.

## Fix

A version has the descent of the last restore at or before it. See [the decision](../archive-descent.md#a-descent-is-fixed-at-the-commit).

## Test

`a_requeued_job_keeps_its_work_after_a_restore_that_it_has_undone` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

The catalog keeps a list of series for each restore from which a version still descends. Equal lists in a row are kept once.
