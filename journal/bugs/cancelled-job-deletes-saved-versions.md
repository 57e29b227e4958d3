# `scancel` deleted versions that weren't uploaded

## Found by

An independent tester of the documented limits (a model).

## How it showed

A job had saved 13 versions and archived the tenth. Its folders were gone 0.1 s after `scancel`.

## Cause

The nodes deleted their folders at SIGTERM, and the script ran no `job finish`.

## Fix

The nodes outlive SIGTERM. The script archives during Slurm's grace, and deletes the folders only after its last `job finish` has
succeeded. [A job's end](../a-jobs-end.md) has the rule.

## Test

`test_a_job_brings_a_cluster_that_outlives_a_crash_and_leaves_nothing` in `python/tests/schedulers/test_slurm.py` cancels a job
whose version isn't due.

## Cost

A command that ignores the cancellation is killed 5 s before the grace ends. A job whose upload outlasts the grace leaves its
folders.
