# A job deleted the versions that were saved during `job finish`

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A trainer outlived the job's command: as a step of a cancelled job, behind a shell that died at SIGTERM, or as a Ray actor after an exception had ended the block. It saved up to version 109. The archive had 100, and every folder was deleted.

## Cause

`finish` listed the versions once, and stopped no writer. The script also took the death of a wrapper for the end of the command.

## Fix

`finish` first logs the job's end. From that entry on, a model with an archive takes no publish, revert, pin or removal. A cancelled job gives its grace to the command's whole process group. [A job's end](../a-jobs-end.md) has the options.

## Test

`test_a_trainer_that_outlives_its_job_saves_nothing_more` and `test_a_wrapped_trainer_gets_the_grace_and_a_stray_helper_is_told_too` in `python/tests/schedulers/test_finishing.py`.

## Cost

A new kind of log entry. A `finish` in the middle of a job needs `--keep-open`.
