# A rack that came back deleted the only copies outside the other

## Found by

An independent tester of the core (a model).

## How it showed

One of two racks paused for over 20 s, so repair put both copies in the other. Within 10 s of its return it had deleted up to 26 of its 28 files, while repair fetched the same bytes again. Without the other rack, 13 of 14 pinned versions were then gone.

## Cause

A copy was surplus once the holders were on different hosts, whatever their racks. Repair chose the emptiest store of the rack, and not the one that had the copy.

## Fix

While all holders share a rack, a copy in another rack isn't surplus. Repair makes that copy a holder's.

## Test

`a_copy_outside_the_holders_one_rack_is_kept_and_becomes_a_holder` in `crates/proto/tests/proto/racks.rs`.

## Cost

None. Less is copied.
