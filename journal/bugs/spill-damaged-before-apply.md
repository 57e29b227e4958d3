# One bad bit in a spill file left the arrays part old and part new

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

A bit flipped between `stage` and `apply`. The call failed in mid-write, while both stores were well.

## Cause

The file was checked only as it was copied, and a failure ended the call.

## Fix

The file is checked before anything is written. Whatever the file fails to give is pulled again, piece by piece,
and the write finishes. See [Spill files](../shared-memory.md#spill-files), and [a file that fails
in mid-write](large-spill-fails-with-no-store.md).

## Test

`the_damaged_part_of_a_spill_file_is_pulled_again` and
`a_damaged_spill_file_with_no_store_in_reach_leaves_the_arrays_alone` in `crates/cli/tests/scenarios/spills.rs`.

## Cost

The file is read twice.
