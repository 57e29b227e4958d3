# A checkpoint's id on an older version isn't resumed

## Found by

The developer (a model) who fixed [the same for the newest version](resumed-job-finds-no-checkpoint-and-starts-again.md).

## How it showed

A job pins version 1 as `last`, and publishes version 2. The next job has no `last`. Version 1 is still in the archive.

## Cause

A checkpoint's id is a pin, and `job resume` restores only the newest version and its pins.

## Fix

The newest manifest lists all of the model's pins, and `job resume` restores their versions, oldest first. A pin that has moved on to a version that isn't archived yet is listed on the last archived one that had it.

## Test

`test_the_next_job_finds_a_checkpoint_id_on_an_older_version` in `python/tests/schedulers/test_resuming.py`, and `a_pin_that_runs_ahead_of_the_uploads_is_on_the_last_archived_version_that_had_it` in `crates/proto/tests/proto/archives.rs`.

## Cost

Each job restores each pinned version, keeps it on its disks, and uploads it to its own series before any new version. `--newest-only` leaves them out.
