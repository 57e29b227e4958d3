# `job finish` passes with nothing archived

**Found by** an independent tester of the archive (a model).

**Symptom.** After `rm MODEL` in a job, `finish` exited with 0, and all later versions went with the job.

**Cause.** It looked only at the models that still had an archive.

**Fix.** `finish` takes the archive and the models of `resume`, and sets the archive again where it is missing or another. [`rm MODEL` keeps it](team-admin-ends-the-archive.md) too.

**Test.** `a_job_hands_on_its_newest_version_that_exists_with_its_pins`.

**Cost.** None.
