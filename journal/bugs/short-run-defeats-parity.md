# Parity didn't mend a short run across the body's end

## Found by

An independent tester of the unreleased 0.4.0 (a model).

## How it showed

Two neighbouring bad blocks, the body's last and the parity's first, lost a copy.

## Cause

The parity began with column 0 wherever the body had ended, so a block and its own parity could be neighbours.

## Fix

The parity goes on round the columns. No release has written the old order.

## Test

`a_run_of_as_many_blocks_as_there_are_columns_may_be_lost_across_the_bodys_end`, in `crates/store/src/parity.rs`.

## Cost

None.
