# A rack that was back got its copies only after a minute

## Found by

An independent tester of the fixes for pins (a model), once, after random faults on a cluster with two racks.

## How it showed

Four of 19 extents stayed within one rack for 60 s, with all stores up and no repair under way. Twelve more minutes of those faults didn't show it, so that run's trigger isn't known.

A script then did. One of two racks is cut off until repair has replaced its copies. The store that had them comes back short of room, and its neighbour is empty. The copies stayed in one rack for 62 s. Meanwhile that rack's loss would have taken saved versions, and `commit.wait()` would have waited.

## Cause

Repair leaves a chain to levelling if [the store that had it is back](../returning-stores.md), since that needs only deltas. It did so for the whole minute in which the leader remembers that store, without asking whether levelling would move the chain.
Levelling doesn't if the store is short of room, is slow or has just failed a copy, or if the chain would leave its writer's host.

## Fix

Repair leaves a chain to levelling only while that has planned its return, and for the 20 s in which a rack's stores may follow the first. The script's copies are then apart after 21 s.

## Test

`repair_leaves_a_chain_to_a_store_that_is_back_only_if_levelling_returns_it` in `crates/proto/tests/proto/racks.rs`.

## Cost

A store that can take its chains back only after more than 20 s may find that they were copied whole to a neighbour.
