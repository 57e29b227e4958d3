# A slow rack's copies were moved out and back

## Found by

An independent tester of the fixes to recovery and saving (a model).

## How it showed

Both stores of one of two racks read slowly. Repair moved 31 of 32 extents to the other rack, where they can't count as saved, and then back. A save took 20 to 55 s in place of 10.

## Cause

Since [one of two holders can lag](slow-holder-of-a-small-model-is-never-passed-by.md), a whole rack can.

## Fix

A copy that is only slow never moves into another copy's rack.

## Test

`a_slow_holder_keeps_its_copy_where_any_other_store_is_in_the_other_rack` in `crates/proto/tests/proto/racks.rs`.

## Cost

None.
