# `job finish` gave up while its nodes restarted

## Found by

A tester of the deployments (a model), under a real Slurm.

## How it showed

All voters were killed in the command's last second, and were back a second later. `job finish` had exited with 5, and no version was archived.

## Cause

It connected once, and a connection fails at once if every address refuses it.

## Fix

In a job with an archive it connects again until its own timeout, and says that it waits. `job resume` does the same.

## Test

`test_kept_folders_are_archived_without_a_lost_voter_whose_store_the_last_version_waits_for` in `python/tests/schedulers/test_finishing.py`.

## Cost

A job whose nodes are all gone for good ends after that timeout, as one with silent nodes always did.
