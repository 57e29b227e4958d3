# A job with no archive fails at its end if no voter answers

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

All of the workers' nodes were killed. Ray's block raised `Unavailable` after its work was done.

## Cause

`job finish` connects before the branch that exits with 10, and that branch takes only `Timeout`.

## Fix

With no model named, that branch covers the connection and `Unavailable` too. The job keeps its command's status, and the folders stay. Ray's block can't simply ignore the error, since it would also hide the failure of an archive that the job has set itself.

## Test

`no_job_is_finished_without_its_catalog_and_one_with_an_archive_fails` in `crates/cli/tests/scenarios/resuming.rs`. The change that caused the bug had dropped its case with no voter and no archive.

## Cost

If the command has set an archive itself and no voter answers, only the job's output says that the folders may have versions to save.
