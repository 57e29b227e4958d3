# A waiting reader with no network never returned to its restarted node

## Found by

Independent testers of the clients and of the record (models).

## How it showed

`fetch(after=n)` in a container with only the node's socket waited for ever once the node had been restarted.

## Cause

The call turned to the voters, which it couldn't reach, and never looked at the node again.

## Fix

Work that is done without the node is raced against the node's return, which wins if nothing comes from the network.

At first that held only for a client that had never received a byte. It now holds after 10 s of silence too, for one
that has lost its network. Fetching a layout had the same mistake, and has the same race.

## Test

`a_reader_with_only_the_socket_goes_on_and_keeps_its_version_when_its_node_restarts` in `crates/cli/tests/hosts.rs`, and
`python/tests/faults/test_socket_only.py`.

## Cost

Such a client asks its node once a second.
