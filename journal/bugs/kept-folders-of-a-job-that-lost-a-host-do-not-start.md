# The kept folders of a job that had lost a host didn't start

## Found by

A tester of the deployments (a model), under a real Slurm.

## How it showed

A job of three hosts lost one for good. The recipe started the other two, which waited for the third, and `job finish` timed out.

## Cause

After a job every voter has restarted, and [two of three such voters elect nobody](stall-of-three-voters.md), since either disk could be a snapshot.

## Fix

A folder's `job.env` now says that the job is being salvaged, and so does the standby of a Slurm job that has lost its script. Such a voter waits 10 s for the others, and then needs none to spare.
A copied folder or a lost log still counts as in doubt, and the stores are still asked whether they know better. The nodes of a running job are as strict as before.

The other way was to document a force. That stops the archives and takes five steps on two hosts, for the same risk: only a snapshot of a whole disk, beside the lost host, can hide a commit.

## Test

`test_kept_folders_are_archived_without_a_lost_voter_whose_store_the_last_version_waits_for` in `python/tests/schedulers/test_finishing.py`.

## Cost

A job of two hosts that loses one still needs a force, which the guide now says.
