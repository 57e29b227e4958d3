# A job resumed while the one before it was still archiving

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Jobs were chained with `--dependency=singleton`. The first ran out of time, and saved step 510 at SIGTERM. The second had resumed step 10 by then, and the third failed on the two newest versions.

## Cause

Slurm starts the next job as soon as the first is `COMPLETING`, which includes its grace.

## Fix

Before `job resume`, the script lists its user's `COMPLETING` jobs, and waits until they have ended or `KillWait` has passed. It takes jobs of any name, since `scancel` and then `sbatch` by hand has the same race. Slurm doesn't say which archive a job uses.

## Test

`test_a_cancelled_command_is_told_though_slurm_passes_it_by_and_the_next_job_gets_its_last_version` in `python/tests/schedulers/test_finishing.py`.

## Cost

A job with an archive may start up to `KillWait` and 5 s later, also for a job that has nothing to do with it. It doesn't wait for another user's job.
