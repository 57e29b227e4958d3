# A file that was mapped for two tensors got each step twice

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

A worker tied two tensors by mapping one file twice. `fetch` returned, with wrong values.

## Cause

Overlap was looked for among addresses, and these were different addresses of one memory.

## Fix

The reader compares files and offsets too. Such a view gets a mirror, as shards that overlap do. See [Adding each step
once](../shared-memory.md).

## Tried and rejected

Patching it piece by piece like other shared memory. That fails where the two tensors' extents end at different rows.

## Test

`one_file_mapped_for_two_tensors_gets_deltas_while_they_are_equal` in `crates/cli/tests/scenarios/patching/sharing.rs`.

## Cost

A private copy of the view, for such readers.

## How it ended

A target with one file's bytes at two addresses is [refused on every path](../dicts-and-modules.md#files-that-are-mapped-twice), whatever the values. The tests are
`python/tests/test_mapped_twice.py` and `test_a_target_that_is_one_file_mapped_twice_is_refused`.
