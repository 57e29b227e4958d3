# Saving a small model waits for a slow disk

## Found by

An independent tester of writes and saving (a model).

## How it showed

With 1.5 s for each read on one of two holders, `commit.wait()` took 48 s beside two idle stores.

## Cause

A round goes on without a laggard only once most holders have answered, and one of two is not most.

## Fix

None yet: this is open. Accepting half was considered, and not built: a laggard's late answer is thrown away, so a
cluster with no spare store would then never save the version. Late answers must count first.

## Test

`test_a_model_of_one_extent_is_saved_through_a_spare_store` in `python/tests/faults/test_slow_reads.py`, an expected
failure.

## Cost

None yet.
