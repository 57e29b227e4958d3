# A warning by SIGTERM ended an inference job's stagers

## Found by

An independent tester of the operator's tools (a model).

## How it showed

After `scancel --signal=TERM` the job served on with no stager. In `cluster.sbatch`, `--signal=INT` restarted all nodes at once.

## Cause

The script ignored the signals, but `reshard node` installed handlers of its own, since it had no other way to be stopped cleanly.

## Fix

`reshard node --until-input-ends` ignores all warnings, and stops when its input ends. Both jobs run their nodes that way.

## Test

`test_an_inference_job_keeps_its_stagers_through_a_warning_and_then_stops_them_cleanly` and `test_only_the_jobs_script_ends_its_nodes` in `python/tests/schedulers/test_slurm.py`.

## Cost

None.
