# A job's pin on its resumed version is dropped

**Found by** an independent tester of the archive's fixes (a model).

**Symptom.** A job pinned its resumed version as `approved`, unpinned `candidate`, published nothing, and finished with 0. The next job had `candidate`, and no `approved`.

**Cause.** The new pins reach only the copy's manifest. The choice of the newest version passes over the copy, and `job resume` takes the original's pins.

**Open.** There was no time to try a fix. Suggested rule: a version's pins are those of its copy that descends from all its other copies, and two unrelated copies with different pins are a `Conflict`.

**Test.** `test_a_job_that_only_changes_pins_hands_them_on` in `python/tests/schedulers/test_resuming.py` is expected to fail.
