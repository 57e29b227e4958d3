# A requeued job went back to its id after a rollback

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

A job with an id ran `archive restore`, trained on to step 60 and was requeued. It started from step 1.

## Cause

The restore replaced the model's record of its job with none.

## Fix

`archive restore` leaves that record as it is.

## Test

`a_restore_over_the_resumed_version_is_a_rollback_for_the_next_job_too` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

A restore's commit has one more flag.
