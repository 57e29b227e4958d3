# A site's prolog made a job's listeners deaf

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

With a `TaskProlog` that prints, three hosts had ten listeners after 45 s. When the first host's slurmd then died, the live job was cancelled.

## Cause

Since [every host listens](slurm-job-hangs-after-losing-its-first-host.md), the script reads each listener's step from its output. It took the prolog's line for that, attached to no step, and started another.

## Fix

The listener prints `reshard-step=` before the number, and the script waits for that.

## Test

`test_a_job_without_an_archive_ends_with_its_first_host_but_not_if_only_slurm_says_so` in `python/tests/schedulers/test_finishing.py` has such a prolog.

## Cost

None.
