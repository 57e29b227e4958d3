# A stager's upgrade strands a dead worker's hold

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A worker was killed while its stager restarted from 0.5 to 0.6. Its hold stayed, and failed `status --check`, until a neighbour with a hold had ended too.

## Cause

A node's id as a holder [follows from a token](../holds-and-leases.md#proof-of-death), which 0.5 lacked. The new process has another id, so it can't disown the old one's holds, and the neighbour keeps the old lifeline open.
The same happens if a cleaner deletes the token while the node is down.

## Fix

Open. Two ways were weighed, and neither was built:

- Speaking for the id that 0.5 would have had takes missing claims for deaths, which is [the loss that the token ended](cleaned-runtime-folder-ends-a-live-hold.md).
- A claim that is already closed at the node's start proves nothing, since a copy of a machine has such claims for live holds.

`reshard release` ends the hold.

## Test

`test_a_hold_ends_if_its_reader_dies_while_its_node_gets_a_new_id` in `python/tests/faults/test_holds.py` is expected to fail.

## Cost

None.
