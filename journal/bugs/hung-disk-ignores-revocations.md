# A node with a hung disk took in no more revocations

## Found by

An independent tester who checked a record (a model).

## How it showed

The leader's syncs hung. `revoke` succeeded and `status` listed it, but the credential went on connecting and pinning.

## Cause

The heartbeat's task saved each revocation to `node.json` itself, and stayed there. The leader, too, learned only from
its own heartbeat, so even with a sound disk it honoured a revoked credential for up to a second.

## Fix

A revocation is in force as soon as it is heard, and a task of its own saves it. A voter takes in its own catalog's list
before each call.

## Test

`test_a_node_whose_disk_hangs_takes_in_every_revocation` and
`test_the_leader_refuses_a_credential_as_soon_as_it_has_revoked_it`, in `python/tests/faults/test_revocations.py`.

## Cost

Each call to the catalog walks the list of revoked credentials twice.
