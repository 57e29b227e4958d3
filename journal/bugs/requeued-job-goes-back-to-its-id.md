# A requeued job goes back to its id

## Found by

An independent tester of the archive's fixes (a model).

## How it showed

A job with `$RESHARD_JOB_IDS` started from step 2, archived up to step 6, and was killed. A second run with the same environment started from step 2 again, with exit code 0. The tester ran the job's commands twice, without Slurm.

## Cause

`job resume` takes the id, whatever descends from it. `cluster.sbatch` allows a requeue, which keeps the environment.

## Fix

A manifest records a hash of the job's name and its id. A run with the same two goes on from where the last such run has ended. The name is `$SLURM_JOB_ID`, or `--job`. Taking any descendant of the id would be wrong, because an id is also how one goes back on purpose.

## Test

`test_a_requeued_job_with_an_id_goes_on_from_its_first_run` in `python/tests/schedulers/test_resuming.py`, and `an_id_gives_way_only_to_the_work_of_the_same_job` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

Two resumes with one id in one Slurm allocation count as one job, unless they have different `--job`s.
