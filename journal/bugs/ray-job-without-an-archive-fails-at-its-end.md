# A job with no archive fails at its end if no voter answers

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

All of the workers' nodes were killed. Ray's block raised `Unavailable` after its work was done.

## Cause

`job finish` connects before the branch that exits with 10, and that branch takes only `Timeout`.

## Fix

With no model named, that branch covers the connection and `Unavailable` too. The job then kept its command's status.

That second part is undone, and the failure is intended. Without its voters a job can't tell whether its command has set an archive, so it [succeeded with versions that weren't archived](job-with-its-own-archive-succeeds-unarchived.md). The error now says why the job fails.

## Test

`no_job_is_finished_without_its_catalog_and_one_with_an_archive_fails` in `crates/cli/tests/scenarios/resuming.rs`. The change that caused the bug had dropped its case with no voter and no archive.

## Cost

A program that sets no archive, and may lose most of its voters, must catch `Unavailable` around the block.
