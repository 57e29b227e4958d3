# Patch routing never returned to a source that it had tried

## Found by

An independent reader of the code (a model). No script showed it.

## How it showed

From reading: once every source of a patch had failed once, none was asked again.

## Cause

Patches had a scheduler of their own, whose rules had drifted from those for whole parcels.

## Fix

There is one scheduler for both. A parcel whose whole route has failed rests, and begins the route again.

## Test

`a_failing_route_ends_at_the_stores_then_rests` in `crates/proto/src/pull/tests.rs`.

## Cost

None.
