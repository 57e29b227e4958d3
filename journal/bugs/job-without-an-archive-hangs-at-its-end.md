# A job without an archive hangs at its end

**Found by** an independent tester of deployments (a model).

**Symptom.** A job had no archive, and had lost its catalog with a host. `job finish` kept the other hosts for 30 minutes.

**Cause.** It asked which models have an archive, with the timeout for moving bytes.

**Fix.** If no model must last, that question has the short timeout, and with `--if-reachable` its failure is only a warning. Asking nothing would have been simpler, but a job's command may set an archive itself, and its last version would then be lost.

**Test.** `only_a_job_without_an_archive_can_finish_without_its_cluster`.

**Cost.** Such a job still waits for the short timeout.
