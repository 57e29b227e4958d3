# A drain moved acknowledged versions into one rack

## Found by

An independent tester of the core (a model).

## How it showed

The other store of the drained one's rack was too small. `drain` exited with 0, five pinned versions stayed in one rack for good, and they went with that rack.

## Cause

Repair ranks stores by their failures before their racks. That is right for a lost copy, but a draining store still has its copy. The check of room counted the other rack's.

## Fix

A drain's copy never joins another's rack while a store that doesn't drain is registered in a rack without one. Only the stores that may take a copy count as room, so such a drain is refused.

## Test

`a_drain_waits_for_a_full_store_where_any_other_would_put_all_copies_in_one_rack` in `crates/proto/tests/proto/racks.rs`.

## Cost

To give up one of two working racks whose last store can't hold a whole copy, an operator must first name the other rack on its stores.
