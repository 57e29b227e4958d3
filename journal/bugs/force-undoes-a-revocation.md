# A forced majority undid a revocation

## Found by

The documents admitted it, and an independent tester (a model) showed it.

## How it showed

A writer was revoked while the later survivor was cut off. After the force it published again, although both stores had
the revocation on their disks.

## Cause

Revocations flowed only from the leader.

## Fix

A voter or a store whose list differs from the leader's gives its own, and the leader logs what it lacks: see [the
design](../revocations.md).

## Test

`test_a_forced_majority_takes_the_revocations_that_any_store_knows`, in `python/tests/faults/test_revocations.py`.

## Cost

Revocations [have to be signed](a-stores-record-revokes-any-credential.md). The revoked credential
works from the forced voter's start until the first store reaches it.
