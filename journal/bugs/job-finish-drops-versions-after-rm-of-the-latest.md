# `job finish` gives up after `rm` of the latest version

**Found by** an independent tester of the archive (a model).

**Symptom.** `finish` exited with 3 at once, and a pinned version that was still due went with the job's disks.

**Cause.** It pushed `latest`, which may name a removed or lost version, and returned at the first error.

**Fix.** It pushes the newest saved version that exists, and beside it the newest unsaved one that isn't lost. It then waits for all that are due, whatever has failed. So does `archive wait`.

**Test.** `a_job_hands_on_its_newest_version_that_exists_with_its_pins`.

**Cost.** A job that ends with an unsaved version pushes two.
