# A requeued job failed once the series of its id was deleted

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A job started from an id and trained, and the old series was deleted. The requeued job exited with 2, though its work was in the bucket.

## Cause

`job resume` gave each id to the model that listed it, before it looked for earlier runs of the job.

## Fix

An id also belongs to the model in which this job has archived work under that id.

## Test

`a_requeued_job_keeps_its_work_though_the_series_of_its_id_is_deleted` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

For an id that no model lists, `job resume` reads one more manifest of each series.
