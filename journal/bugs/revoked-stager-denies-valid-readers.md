# A node's revocation was blamed on its readers

## Found by

Independent testers of the limits and of the clients (models).

## How it showed

A stager's credential was revoked. Every worker on its host got `Denied`, though their own credentials were good.

## Cause

The node passed the catalog's refusal on as its answer.

## Fix

A node checks its client's credential before it begins. So any later refusal is of its own, and it answers
`Unavailable`. The client then reads from the stores.

## Tried and rejected

Having the client go round any `Denied`. One with no network and a bad credential would then time out instead of being
told.

## Test

`test_a_revoked_node_is_not_blamed_on_its_readers` in `python/tests/faults/test_own_node.py`.

## Cost

None.
