# A job that had lost one of two stores never archived its last versions

## Found by

A tester of the deployments (a model), under a real Slurm.

## How it showed

The job kept its hosts for 30 minutes, and the archive had version 2 of 5, though version 5 could be read. Three stores with `copies=3` did the same.

## Cause

Only a saved version could be archived, and saving needed a store that a job can't get.

## Fix

If a caller waits to archive a version that has been due for 20 s and lacks a store, the leader has it uploaded unsaved. An upload checks every byte against its seal, so the bucket's copy is as sure as a read-back.
The version stays unsaved for its writer, and a pin that it was to get isn't set. The job was cancelled 23 s after the loss, with version 5 archived.

Logging the version as saved would have told a waiting writer of two copies where there is one. A new entry for an unsaved push would have needed a feature level. The entry for an upload already takes any version.

## Test

`a_version_that_lacks_a_store_for_its_saving_is_archived_for_a_caller_and_stays_unsaved` in `crates/leader/tests/leader/archives.rs`, and `test_kept_folders_are_archived_without_a_lost_voter_whose_store_the_last_version_waits_for` in `python/tests/schedulers/test_finishing.py`.

## Cost

`archive wait` in such a cluster uploads all unsaved versions, and not only those whose turn it would be.
