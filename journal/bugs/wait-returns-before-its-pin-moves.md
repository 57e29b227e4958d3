# A wait returns before its pin has moved

## Found by

An independent tester who checked a record of clients' calls (a model).

## How it showed

One of two racks was away. `best` was on version 1, and versions 2 and 3 both claimed it, so retention deleted 2. The rack returned, and version 7, which had no pin, was acknowledged first.
Version 2's `commit.wait()` then returned, as did `pin(2, move=True)`, while `best` still named 1. That lasted until repair reached version 3: 0.12 s, or 3 s on a slow link.

## Cause

An [overtaken claim](../claims-on-pins.md) goes with its version. `awaits_racks` calls a deleted version saved once any later one is acknowledged, and no longer knows that it had a claim.

## Fix

The claim outlives its version, as an [orphan](../claims-on-pins.md#a-claim-without-a-version). The version isn't acknowledged until a later call has decided on the pin.
If all later claims fail, as when version 3 is lost, version 2 is lost too: it never was in two racks, and the pin stays on 1.

An acknowledged version whose claim was held back by a move back could be overtaken as well, after its caller had been answered. Now it can't.

## Test

`a_deleted_version_is_acknowledged_only_once_its_pin_has_moved_on` and the four after it in `crates/proto/tests/proto/catalog/racks.rs`.
The simulation plays both ends in `a_deleted_version_waits_for_the_later_move_of_its_pin_and_is_lost_with_it`.
Its judge had copied the product's rule for deleted versions. It now judges what writers and movers are told, and compares all pins after each entry.

## Cost

An optional field in the catalog, with at most 256 entries for each pin that waits for a rack. Such a wait lasts until repair has reached the version that gets the pin.
