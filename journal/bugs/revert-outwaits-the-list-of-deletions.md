# A revert that outwaited 256 deletions was acknowledged within one rack

## Found by

A developer (a model), from reading.

## How it showed

With one rack away, a revert waited while a trainer committed 265 versions. It then returned its number.

## Cause

The catalog remembers the last 256 versions that were deleted as they waited, and the last 256 losses. Of older ones it said `NotFound`, which a pin or a revert takes for saved and then deleted.

## Fix

A version that is gone waits as long as the later ones do, listed or not. One whose loss may be forgotten gets the `Conflict` that its writer gets.

## Test

`a_revert_that_outwaits_the_list_of_deletions_never_passes_for_saved_and_deleted`.

## Cost

In those two states `wait_saved` gives the same answers for a number that was never used.
