# A job that had set its own archive succeeded with nothing archived

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

A Ray block set an archive, saved a version and lost all its nodes. It ended with a warning, and no error.

## Cause

Only the voters knew of that archive, and [a job with none must end well without them](ray-job-without-an-archive-fails-at-its-end.md).

## Fix

Slurm's script and Ray's driver ask for the status every 5 s, until they see an archive. If they have seen one, the job fails when `job finish` exits with 10.

**What stays open.** A job still succeeds if it loses all voters between setting its first archive and the next look. A request that waits at a voter would narrow that gap, and hasn't been built. An archive that is named at the job's start has no gap.

## Test

`test_a_job_that_has_set_its_own_archive_fails_if_no_voter_answers` in `python/tests/schedulers/test_finishing.py`. `test_a_job_fails_if_it_loses_its_voters_right_after_setting_an_archive` there is expected to fail.

## Cost

One `status` every 5 s in a job with no archive. A job that has removed its archive again also fails if no voter answers.
