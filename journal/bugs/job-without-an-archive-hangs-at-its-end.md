# A job without an archive hangs at its end

**Found by** an independent tester of deployments (a model).

**Symptom.** A job had no archive, and had lost its catalog with a host. `job finish` kept the other hosts for 30 minutes.

**Cause.** It asked which models have an archive, with the timeout for moving bytes.

**Fix.** If no model must last, that question has the short timeout, and its failure doesn't fail the job. At first it [also let the folders go](job-deletes-due-versions-after-a-pause-at-its-end.md). Asking nothing would have been simpler, but a job's command may set an archive itself, and its last version would then be lost.

**Test.** `no_job_is_finished_without_its_catalog_and_one_with_an_archive_fails`.

**Cost.** Such a job still waits for the short timeout.
