# Saving a small model waits for a slow disk

## Found by

An independent tester of writes and saving (a model).

## How it showed

With 1.5 s for each read on one of two holders, `commit.wait()` took 48 s beside two idle stores.

## Cause

A round goes on without a laggard only once most holders have answered, and one of two is not most.

## Fix

A round goes on once half of its holders have answered, and the wait now takes 6 s. That alone would never save a version in a
cluster with no spare store, since a laggard's late answer was thrown away. So that answer now counts, for the versions that the
store was asked for, unless repair has given it more of them since.

## Test

`test_a_model_of_one_extent_is_saved_through_a_spare_store` in `python/tests/faults/test_slow_reads.py`, which could pass before the fix too.
The rule itself is in `the_slow_one_of_two_holders_is_passed_by` and `a_laggards_late_answer_saves_the_versions_that_it_was_asked_for`, in `crates/proto/tests/proto/saving.rs`.

## Cost

A chain is copied if one of two holders is 5 s late, beyond four times the longest pass, and somebody waits.
