# A Ray driver died of SIGPIPE at the end of its block

## Found by

An independent tester of the fixes to the archive (a model).

## How it showed

A driver had put SIGPIPE back to its default, and had an archive. It died without a word at the block's end, and all folders stayed.

## Cause

It wrote a line to `job watch`, which had exited when it saw the archive.

## Fix

The driver keeps the pipe's read end open too. Asking first whether the watch runs would leave a race.

## Test

`test_a_job_brings_a_cluster_that_outlives_a_node_and_leaves_nothing` in `python/tests/stacks/test_ray.py`.

## Cost

None.
