# A Slurm job that lost its first host kept the others

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Minutes after Slurm had called the host down, the job was running with no command. It had archived 10 of 13 versions, and wasn't requeued.

## Cause

`--no-kill`, with which the job outlasts any other host, also keeps it running without its batch script. Only that script ended the nodes.

## Fix

Each other host's step asks Slurm now and then which hosts the job has. The first that is left runs `job finish`, gives all hosts the verdict, and requeues the job. It cancels the job if `finish` has failed or Slurm won't requeue it.

## Test

`test_a_job_that_loses_its_first_host_is_archived_and_requeued_and_a_wrapped_trainer_gets_the_grace` in `python/tests/schedulers/test_finishing.py`.

## Cost

Host N runs `squeue` every 10 N seconds, which is under one call a second for a thousand hosts.
