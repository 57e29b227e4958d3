# A warning by a real-time signal stopped a job's nodes

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

After `scancel --signal=35`, the next save got `Unavailable` and nothing was archived.

## Cause

For the takeover, each node's input came through a shell that ignored only eight named signals. It died, and the node saw the end of its input.

## Fix

That shell has gone with [the takeover](slurmd-crash-ends-a-live-job.md).

## Test

`test_only_the_jobs_script_ends_its_nodes` in `python/tests/schedulers/test_slurm.py`.

## Cost

None.
