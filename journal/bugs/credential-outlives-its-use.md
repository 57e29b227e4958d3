# A credential outlives its use

## Found by

The documents admitted it.

## How it showed

A worker and the stores were cut off from the catalog. The worker's credential was revoked, and it went on reading the version that it held.

## Cause

Only a revocation ends a credential, and nodes learn of that from the catalog. No credential expires, and the key that signs them can't be replaced.

## Fix

None was tried. Expiry would bound the harm, but needs clocks that agree and a way to renew the credentials of running jobs.

## Test

`test_a_store_that_is_cut_off_from_the_catalog_serves_no_revoked_credential` in `python/tests/faults/test_revocations.py`, an expected failure.

## Cost

None.

## Since then

A node behind a cut can't be told, but `revoke` exited with 0 all the same. Since 0.7 it waits until every node has confirmed, and otherwise fails and names the others. The revocation stays in force.

| Option | Verdict |
|---|---|
| The command asks each node | An operator's host needn't reach the nodes on inference hosts. |
| A node that hears no leader stops serving | Staged reads are meant to outlast an election. |
| **Each heartbeat has the fingerprint of the revocations that its node has taken** | Built. The command reads the result from the status. |

A node's own list may be longer than the catalog's, so it reports the catalog's list that it has taken in, and not its own. A node whose own credential is revoked can't report, and isn't waited for.
The leader forgets a silent node that only stages after two minutes, and a new leader never knew it, so such a node isn't named. Credentials still don't expire.

`test_revoke_fails_until_the_nodes_behind_a_cut_refuse_the_credential` has replaced the expected failure.
