# No host stood by for minutes after a lost rack

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

A job lost the last eight of 13 hosts, and its first 70 s later. It kept running, and archived nothing.

## Cause

The script tried hosts that were down, and doubled its pause after each.

## Fix

At first it skipped the hosts that Slurm had taken from the job. Now [every host stands by](slurm-job-hangs-after-losing-its-first-host.md) from the start.

## Test

`test_a_job_is_archived_after_a_lost_rack_and_a_shutdown_that_slurm_has_not_noticed` in `python/tests/schedulers/test_finishing.py`.

## Cost

One more step for each host.
