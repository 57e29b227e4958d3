# A stand-in's deltas could take a chain past its limit

## Found by

Checkers of recorded runs (models) saw chains of 65 to 67 deltas, where the limit is 64. Nobody could repeat that on purpose. The cause is from reading, so it may not be the only one.

## Cause

A holder folds a full chain before it takes a delta. A stand-in took deltas with no such look, though it may have the chain from when it was a holder. And when repair filled the gap below a stand-in's deltas, they all joined the chain at once.

## Fix

Every delta that a writer sends passes one check of the length. Repair counts the deltas that will join the chain with the one that it copies, and folds first.

## Test

`a_delta_that_comes_without_a_footing_as_a_stand_ins_does_is_held_to_the_limit_too` in `crates/store/src/chain_tests.rs`. Repair's part has no test of its own.

## Cost

Such a stand-in makes its writer wait for one fold.
