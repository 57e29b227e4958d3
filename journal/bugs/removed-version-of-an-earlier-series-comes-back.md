# A removed version of an earlier series comes back

**Found by** an independent tester of the archive's fixes (a model).

**Symptom.** A job resumed from version 2, removed it, and finished with 0. The next job resumed from version 2. A default `restore` also gave a version that was removed after `--no-archive` and `--archive`. The test shows the first case.

**Cause.** The catalog marks a removal only in the present series, and only if the version was due there. Neither the model's earlier series nor a restored version's original gets the mark.

**Open.** There was no time to try a fix. Suggested rule: the present series records every removal, with the id of the version's original, and the mark counts for the original and all its copies. Until then, choose the version by its id.

**Test.** `test_a_resumed_version_that_was_removed_stays_away` in `python/tests/schedulers/test_resuming.py` is expected to fail.
