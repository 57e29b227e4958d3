# One pause of its node hung a reader that had no network

## Found by

An independent tester of the catalog (a model).

## How it showed

The node was stopped for 6 s. A `fetch(after=n)` with only the socket never returned.

## Cause

The same as [after a restart](netless-reader-hangs-after-node-restart.md).

## Fix

The same race. A silent node is also no longer left alone for a fixed 10 s, but [until it
answers](paused-node-starves-short-timeouts.md), which took the script's wait from 9 s to 1 s.

## Test

`test_its_wait_outlasts_a_pause_and_a_restart_of_its_node_which_then_renews_its_hold` in
`python/tests/faults/test_socket_only.py`.

## Cost

None.
