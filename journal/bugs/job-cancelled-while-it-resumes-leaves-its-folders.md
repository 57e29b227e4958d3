# A job that was cancelled while it resumed left its folders

## Found by

A tester of the deployments (a model), under a real Slurm.

## How it showed

The job restored on until Slurm killed it, and each host kept a folder with its part of the model.

## Cause

bash runs no trap during a command in the foreground, and Slurm's usual tracking signals nothing else.

## Fix

The script runs `job url` and `job resume` in the background, and kills them at the first warning. The job ended 5 s after its cancel, with no folder left.

## Test

`test_a_job_waits_for_one_that_has_submitted_it_or_still_archives_and_can_be_cancelled_while_it_resumes` in `python/tests/schedulers/test_finishing.py`.

## Cost

None.
