# A checkpoint's id on an older version isn't resumed

**Found by** the developer (a model) who fixed [the same for the newest version](resumed-job-finds-no-checkpoint-and-starts-again.md).

**Symptom.** A job pins version 1 as `last`, and publishes version 2. The next job has no `last`. Version 1 is still in the archive.

**Cause.** A checkpoint's id is a pin, and `job resume` restores only the newest version and its pins.

**Open.** There was no time to try a fix. Suggested rule: the newest manifest lists all of the model's pins, and `job resume` restores their versions, oldest first. That costs a restore for each. Until then, use `archive restore` with `--version`, `--as` and `--pin`.

**Test.** `test_the_next_job_finds_a_checkpoint_id_on_an_older_version` in `python/tests/schedulers/test_resuming.py` is expected to fail.
