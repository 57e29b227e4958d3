# Two revocations at once stopped the catalog

## Found by

An independent tester who checked a record (a model).

## How it showed

The credentials of two of three voters were revoked at the same moment. Both commands succeeded, and the catalog
stopped.

## Cause

[The guard](second-revocation-stops-the-catalog.md) looked at the applied catalog, so each passed before the other
was in force.

## Fix

Revocations take turns on the leader, and each is checked when its turn comes. One whose caller hangs up gives up its
turn while its entry may still commit, so each turn [begins with an empty entry](revoke-after-election-locks-the-cluster.md), which comes after that one.

## Test

`test_a_voter_that_is_revoked_already_is_no_part_of_the_remaining_majority` and
`test_a_revocation_whose_caller_has_hung_up_counts_for_the_next`, in
`python/tests/faults/test_revocations.py`.

## Cost

Revocations are made one after another.
