# A job's end deleted the pinned versions of models that it didn't name

## Found by

The documents admitted it.

## How it showed

A job with an archive wrote its checkpoints to a model that `$RESHARD_JOB_MODELS` left out. The job succeeded, and they were gone.

## Cause

`job finish` archived only the models that had an archive.

## Fix

It first gives an archive to every other model that has a pin, so their pinned and last versions go up too. That is [a place apart](job-rolls-back-the-archive-of-a-model-that-it-only-read.md), from which the next job doesn't resume.

To archive every model would upload each job's scratch models. To keep the folders instead would fill the hosts' disks, job after job. A job with no archive has nowhere to put anything, and [can't be given one later](../a-job-names-its-archive.md), so its end still deletes all.

## Test

`test_a_trainer_that_outlives_its_job_saves_nothing_more` in `python/tests/schedulers/test_finishing.py`.

## Cost

A job that pins a model which it doesn't name uploads that at its end, unless it unpins it first. Two such jobs leave two newest versions there, so a restore must give an id.
