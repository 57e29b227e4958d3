# No host stood by for minutes after a lost rack

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

A job lost the last eight of 13 hosts, and its first 70 s later. It kept running, and archived nothing.

## Cause

The script tried hosts that were down, and doubled its pause after each.

## Fix

It skips the hosts that Slurm has taken from the job, and pauses only after it has tried all others. The time that their steps have run counts towards the pause.

## Test

`test_a_job_is_archived_after_a_lost_rack_and_a_shutdown_that_slurm_has_not_noticed` in `python/tests/schedulers/test_finishing.py`.

## Cost

One `squeue` for each host that is tried.
