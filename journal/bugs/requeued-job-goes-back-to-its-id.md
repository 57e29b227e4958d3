# A requeued job goes back to its id

**Found by** an independent tester of the archive's fixes (a model).

**Symptom.** A job with `$RESHARD_JOB_IDS` started from step 2, archived up to step 6, and was killed. A second run with the same environment started from step 2 again, with exit code 0. The tester ran the job's commands twice, without Slurm.

**Cause.** `job resume` takes the id, whatever descends from it. `cluster.sbatch` allows a requeue, which keeps the environment.

**Open.** There was no time to try a fix. Suggested rule: a series records which job began it, and an id counts only until that job has archived a version of its own. Taking any descendant of the id would be wrong, because an id is also how one goes back on purpose. Until then, submit such a job with `--no-requeue`.

**Test.** `test_a_requeued_job_with_an_id_goes_on_from_its_first_run` in `python/tests/schedulers/test_resuming.py` is expected to fail.
