# A store's record could have any credential revoked

## Found by

An independent tester of the fixes to security (a model).

## How it showed

An id was added to the `revoked` list in a store's `node.json`. The store started, and an administrator's credential was
revoked in the whole cluster. Only `admin` may do that.

## Cause

Our own fix for [revocations that a force loses](bug-force-undoes-a-revocation.md): the leader logged whatever a node
listed. We had argued that a `node` credential can vote, and so gains nothing, but it gained an easy way.

## Fix

**Partly open.** The leader now takes a node's list only in a cluster whose majority has been forced, and through the
same guards as `revoke`. So a node can never have `admin.url` or the voters revoked.

After a force, a store can still have other credentials revoked. Undoing the first fix would be worse, since a revoked
writer would then publish again. The right fix is for each revocation to carry the administrator's signature, in the
catalog and in `node.json`, so that a node can only repeat one. That changes both formats, needs a rule for the
revocations of earlier releases, which have none, and is not built.

## Test

`test_a_store_cannot_have_a_credential_revoked`, in `python/tests/faults/test_revocations.py`. Its case after a force is
expected to fail.

## Cost

Nothing.
