# The slower of two adapters' exports won

## Found by

An independent tester of the archive, imports and exports (a model).

## How it showed

Both exports exited with 0, and the prefix went back to the older version.

## Cause

An export noticed another only by the index, which an adapter lacks. Two single files have equal indexes, so they had
the same gap.

## Fix

Under the lock, the export compares every file that has a fixed name and says what the weights are with what it saw when
it planned.

## Test

`an_adapter_is_replaced_whole_and_the_first_export_to_finish_wins` in `crates/cli/tests/remote/bucket.rs`.

## Cost

None.
