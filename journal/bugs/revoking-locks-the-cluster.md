# A revocation could lock the cluster

## Found by

An independent tester (a model), from reading.

## How it showed

The credential of most voters could be revoked if the leader had another, and an issued administrator could revoke
`admin.url`. The first stops the catalog, and the second leaves nobody to issue credentials. Neither can be undone.

## Cause

Only the caller's and the leader's own credentials were guarded.

## Fix

The leader notes which credential each voter's heartbeats come with, and refuses to revoke one without which the rest
are no majority. It always refuses the credential whose key is the cluster's.

## Test

`test_no_revocation_leaves_the_cluster_without_its_voters_or_its_key`, in `python/tests/faults/test_revocations.py`.

## Cost

A leader knows nothing of a voter until its first heartbeat, about a second after an election.
