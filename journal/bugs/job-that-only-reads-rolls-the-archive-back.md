# A job that only reads rolls the archive back

**Found by** an independent tester of the archive (a model).

**Symptom.** A second job restored version 2 while the trainer went on to 6. Its `finish` archived that copy, and the next job resumed from 2.

**Cause.** The newest version was the last commit by the clock, and a restore is a commit.

**Fix.** The archive is ordered by [descent](../archive-descent.md). A mere copy adds nothing, and two jobs that both train are a `Conflict`, which `job resume --id` settles.

**Test.** `a_job_that_only_reads_adds_nothing_and_two_that_train_are_a_conflict`.

**Cost.** Two fields in a manifest, and one in a commit, at feature level 2.
