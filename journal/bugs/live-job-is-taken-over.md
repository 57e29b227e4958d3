# A live Slurm job was taken over

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

With `sbatch --batch=FEATURE` the script ran on the third host, and the first lost power. The second deleted all folders under the running command, and requeued the job.

## Cause

The takeover took the first host of the list for the script's.

## Fix

No host takes over. Asking Slurm for the script's host would have left [another loss](slurmd-crash-ends-a-live-job.md).

## Test

`test_a_job_is_archived_and_cancelled_if_its_first_host_is_lost_but_not_if_only_slurm_says_so` in `python/tests/schedulers/test_finishing.py` covers the same takeover, though without `--batch`.

## Cost

[A job that loses its first host](slurm-job-hangs-after-losing-its-first-host.md) leaves its folders.
