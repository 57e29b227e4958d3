# The second feature level lengthened every heartbeat

## Found by

The simulation.

## How it showed

Two tests of thin links failed in the simulation: a far site took 394,493 bytes where 393,216 are allowed, and a sync
beside a sick keeper took 5.016 s of 5.

## Cause

Each reply of the catalog named its level unless that was the first, and each heartbeat had a new count of disk
failures. On a link of a few kilobytes a second, heartbeats are much of the traffic.

## Fix

The second level is sent only to a caller that has yet to hear of it, and a count of zero is left out. The same tests
then gave 358,585 bytes and 1.695 s. So large a change from 30 bytes shows that each is one draw from a wide spread,
which wasn't measured.

## Test

`a_thin_site_holds_up_nobody_and_repeats_nothing` and
`a_sick_far_keeper_is_left_in_every_sync_and_taken_back_once_it_is_well` in `testing/sim/src/fleet/`, unchanged.

## Cost

One more field in a call to the catalog.
