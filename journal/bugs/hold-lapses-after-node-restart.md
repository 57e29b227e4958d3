# A hold was never given back to a node that had restarted

## Found by

Independent testers of the record, the catalog and the clients (models), each alone.

## How it showed

After a clean restart of its node, a client with only the socket lost its version in 30 s. So did one with a network,
when it was later paused.

## Cause

A client that had taken a hold over kept it to itself.

## Fix

It goes on offering the hold, under the same id, to each new process of its node, which then renews it too.

## Test

`test_its_wait_outlasts_a_pause_and_a_restart_of_its_node_which_then_renews_its_hold` in
`python/tests/faults/test_socket_only.py`. A silent hold lasts an hour, which would hide this bug from a test that only
reads. So this one asks `status` whether renewals arrive.

## Cost

A request in the protocol, and a connection for each hold that has been taken over.
