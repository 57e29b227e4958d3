# One array task's end deleted its siblings' clusters

## Found by

An independent tester of reshard's use of other programs (a model).

## How it showed

When one task of `sbatch --array` ended, the others' stores were deleted under them.

## Cause

The script ended its nodes with `scancel --signal=TERM $SLURM_JOB_ID`, and one task's id is the whole array's. `inference.sbatch`
had the same line.

## Fix

Both scripts tell their own nodes to end through standard input, and signal nothing. [A job's end](../a-jobs-end.md) has the rule.

## Test

`test_the_end_of_an_arrays_task_leaves_its_sibling_alone` in `python/tests/schedulers/test_slurm.py`.

## Cost

None.
