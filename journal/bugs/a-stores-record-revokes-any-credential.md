# A store's record could have any credential revoked

## Found by

An independent tester of the fixes to security (a model).

## How it showed

An id was added to the `revoked` list in a store's `node.json`. The store started, and an administrator's credential was
revoked in the whole cluster. Only `admin` may do that.

## Cause

Our own fix for [revocations that a force loses](force-undoes-a-revocation.md): the leader logged whatever a node
listed. We had argued that a `node` credential can vote, and so gains nothing, but it gained an easy way.

## Fix

The administrator's client signs each revocation. That warrant is kept in the catalog and in `node.json`, and the leader logs what a node lists only if
an administrator of the whole cluster has signed it, who isn't revoked in its catalog. All of a list is checked before any is logged, since the
lost entries may also revoke their signer.

The first fix, to believe nodes only after a force, left the hole open for good in such a cluster. Believing a revoked signer was rejected: a leaked
administrator's credential would keep some of its power.

## Test

`test_a_store_cannot_have_a_credential_revoked` and `test_a_store_repeats_only_what_an_administrator_has_signed`, in
`python/tests/faults/test_revocations.py`. `only_an_administrator_of_the_whole_cluster_can_sign_a_revocation`, in `crates/net/tests/net/credentials.rs`.

## Cost

A new request, log entry and field, and 200 bytes for each revocation. A force doesn't get back a revocation of an earlier release, which has no
warrant, or one whose signer was revoked anew before any store reached the forced voter. The stores still refuse those credentials, and the leader logs them.
