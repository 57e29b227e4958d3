# A version was called lost while other stores had its holders' addresses

## Found by

An independent tester of the core (a model).

## How it showed

Four stores lost power. Two came back first, at the addresses of the other two. Reads and reverts of a pinned version then gave `NotFound` and said that it
was lost. It read back once all were up.

## Cause

The leader took any running store at a silent one's address for its successor after a wipe, and so took the silent one's disk for gone.

## Fix

When a store that the catalog knows moves to another's address, an entry first marks that other as *displaced*. A displaced store has no successor and is none, until it
registers again. The mark is in the catalog, since the next leader would see only two stores at one address.

Clearing the other's address would do without a mark, but two live stores at one address would then clear each other's for ever.

## Test

`stores_that_move_to_the_holders_addresses_are_not_their_successors` in `crates/proto/tests/proto/upkeep.rs`, and `python/tests/faults/test_addresses.py`.

## Cost

An entry and a field in format 3. A displaced store that is then wiped isn't forgotten by itself, so an operator removes it. A *new* store at a silent one's address is
still taken for its successor, since a wipe looks just the same.
