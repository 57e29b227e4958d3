# A dead holder's hold stayed once its node had gone and the leader had changed

## Found by

An independent tester of the core (a model).

## How it showed

A worker's stager was removed, the leader restarted, and the worker was killed 40 s later. The hold that its node had taken kept its version for good.

## Cause

A hold ends when both its taker and its last renewer have disowned it or died, since readers may share a node's hold. A new leader never hears of a taker that has gone.

## Fix

A reader that takes over a hold which is its alone speaks for the taker.

## Test

`a_readers_death_ends_its_hold_though_the_leader_never_knew_its_node` in `testing/sim/tests/holds.rs`.

## Cost

None.
