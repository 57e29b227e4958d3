# Deleting an old series rolls training back

**Found by** an independent tester of the archive's fixes (a model).

**Symptom.** One job saved steps 1 and 2, and a second went on to 6. A third restored version 1 by its id, and published nothing. Once the first job's series was deleted, the next job resumed from step 1, with exit code 0.

**Cause.** A restored copy records the highest number of every series that it saw. `crates/archive/src/newest.rs` passes over the copy only while its original is listed. Without the original, the copy supersedes all the training that it saw.

**Open.** There was no time to try a fix. Suggested rule: a version that was only restored takes its original's place in the order, whether or not the original is still there. Whatever supersedes the original supersedes the copy.

**Test.** `test_deleting_an_old_series_leaves_the_newest_version` in `python/tests/schedulers/test_resuming.py` is expected to fail.
