# A shard with a size refuses an array whose last axis has length 1

## How it showed

For `size=(8, 4)`, a reader took an array of shape `(8, 1, 4)`, and refused one of `(8, 4, 1)`. Code that splits axes by a block's size meets that whenever the block is 1.

## Cause

Each axis of the box took the array's axes until it had its length. An axis of 1 thus went to the box's next axis, and the last had no next.

## Fix

The box's last axis takes those too, and an empty axis takes those before it.

## Tests

`only_a_readers_array_may_split_its_axes_and_never_join_them` in `crates/plan/tests/refusals.rs`. The planner's random views now split by 1 as well.
