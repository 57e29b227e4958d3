# The Slurm example ends its stagers with SIGKILL

**Found by** an independent tester (a model).

**Cause.** The script sent SIGTERM to `srun`, which answers that by killing its tasks. The stagers said no goodbye to the leader.

**Fix.** The script runs `scancel --signal=TERM` on its own job, which reaches the steps' tasks and not the script, and then waits for them.

**Test.** `test_a_slurm_job_stops_its_stagers_cleanly_and_keeps_its_exit_status`, with stand-ins for `srun` and `scancel`.
