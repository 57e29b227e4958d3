# The numbers of repeated restores are used again

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A job resumed version 5, and restored it again as 6 and 7. The next job started at 5, so it gave those numbers to other weights.

## Cause

A restore of the newest version over a restored one is only a copy, and a copy counts as its original.

## Fix

It is open. If such a restore were the job's own work, an evaluation that follows a trainer by restores would become its rival.
Resuming under the copy's number would change the number of the trainer's version. We built neither.

## Test

`a_job_goes_on_above_the_number_of_a_second_restore` in `crates/cli/tests/scenarios/resuming.rs`, which is expected to fail.

## Cost

None.
