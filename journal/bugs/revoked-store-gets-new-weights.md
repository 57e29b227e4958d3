# Clients went on using a revoked store

## Found by

An independent tester of limits and security (a model).

## How it showed

A client that started long after a store's credential was revoked read from that store, and a trainer sent it a new
version.

## Cause

Only nodes learned of revocations.

## Fix

Clients learn them too, before they act on the reply that tells them: see [the design](../revocations.md). A revoked server
is `Unavailable` to its client, and no longer `Denied`, so the client turns to another store and doesn't take its own
credential for bad.

## Test

`test_clients_give_a_revoked_store_nothing_and_take_nothing_from_it`, in `python/tests/faults/test_revocations.py`.

## Cost

In a cluster that has revoked anything, a client's first call takes one more round trip. A running client that has heard
nothing from the catalog since the revocation can use the store for a few more seconds.
