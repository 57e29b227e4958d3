# The next job undid a rollback

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A job resumed the bad version 3, ran `archive restore --version 1`, which gave version 4, and finished. The next job started
from version 3.

## Cause

A restore counted as a mere copy while the model had nothing but copies. It also dropped the job's name, so a requeued job went
back to its `--id`.

## Fix

`archive restore` of any but the newest version is a rollback if the model has had a version. The command decides that, since
the catalog can't tell it from `job resume`, which restores pinned versions in turn. The job's name stays.

## Test

`a_restore_over_the_resumed_version_is_a_rollback_for_the_next_job_too` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

A restore's commit has one more flag. A job that only wants to look at an older version must restore it with `--as`.
