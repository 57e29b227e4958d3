# A Slurm job that loses its first host at its start keeps the others

## Found by

The developer (a model) who gave [every host a listener](slurm-job-hangs-after-losing-its-first-host.md).

## How it showed

The first host lost power before the script had started any step. Slurm called it down, and the job went on with no process at all.

## Cause

`--no-kill` keeps a job whichever host it loses, and only the script starts the listeners that would end it.

## Fix

**Open.** Nothing of the job runs on another host yet, so only Slurm could end it. Without `--no-kill`, the loss of any host would end every job, and `scontrol update` has no such field with which the script could set it later.
No version is at stake. Cancel the job, or its time limit ends it.

## Test

`test_something_ends_a_job_that_loses_its_first_host_at_its_start` in `python/tests/schedulers/test_finishing.py` is expected to fail.

## Cost

None.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
