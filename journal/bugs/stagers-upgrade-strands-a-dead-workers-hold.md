# A stager's upgrade strands a dead worker's hold

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A worker was killed while its stager restarted from 0.5 to 0.6. Its hold stayed, and failed `status --check`, until a neighbour with a hold had ended too.

## Cause

A node's id as a holder [follows from a token](../holds-and-leases.md#proof-of-death), which 0.5 lacked. The new process has another id, so it can't disown the old one's holds, and the neighbour keeps the old lifeline open.
The same happens if a cleaner deletes the token while the node is down.

## Fix

Each of two ways is unsound alone:

- Speaking for the id that 0.5 would have had takes missing claims for deaths, which is [the loss that the token ended](cleaned-runtime-folder-ends-a-live-hold.md).
- A claim that is already closed at the node's start proves nothing, since a copy of a machine has such claims for live holds.

Together they are sound. A node now speaks for a hold whose claim it finds closed, if the hold has the id that 0.5 would have had in this very place: the same kernel, folder and address. That fixes the upgrade.

**Open** after a cleaner has deleted the token. It may then have deleted a paused reader's claim on the same hold too, so a closed claim proves nothing. `reshard release` ends the hold.

## Test

`a_claim_that_is_found_closed_ends_a_hold_only_if_its_taker_ran_in_this_place` in `crates/session/src/lease.rs`. The upgrade itself was run once on real nodes of 0.5, with and without the fix.
A hold also stayed in a run in which the worker was killed just as its node stopped, probably after it had taken over the renewals and before it had a lifeline.
For the cleaner, `test_a_hold_ends_if_its_reader_dies_while_its_node_gets_a_new_id` in `python/tests/faults/test_holds.py` is expected to fail.

## Cost

None.
