# A replica could go back though a newer version existed

## Found by

A developer (a model), who asked why a test had been made to publish version 3 before it removed 2.

## How it showed

Only in the follower's rules. After the removal of 2 and the commit of 3, nothing kept a replica with version 2 from loading 1.

## Cause

The rollout had ordered 1 in between, and the look at the catalog before a load let any listed version pass.

## Fix

Without a pin, a replica goes back only to the newest version.

## Test

`a_replica_goes_back_only_to_the_newest_version` in `crates/follow/src/state/tests.rs`. `test_a_version_that_is_removed_during_a_rollout_goes_no_further` has its first order again, and a case with no successor.

## Cost

None.
