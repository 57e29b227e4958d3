# A second revocation stopped the catalog

## Found by

An independent tester of the fixes to security (a model).

## How it showed

Three voters had a credential each. Two were revoked in turn, or one while another voter was down. Both commands
succeeded, and the catalog stopped.

## Cause

[The guard](revoking-locks-the-cluster.md) counted every voter with another credential as part of the remaining
majority.

## Fix

It counts only voters that the leader can count on, and whose credentials are not revoked.

## Test

`test_a_voter_that_is_revoked_already_is_no_part_of_the_remaining_majority`, in
`python/tests/faults/test_revocations.py`.

## Cost

While one of three voters is down, another's credential can't be revoked.
