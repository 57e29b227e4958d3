# A wait returns before its pin has moved

## Found by

An independent tester who checked a record of clients' calls (a model).

## How it showed

One of two racks was away. `best` was on version 1, and versions 2 and 3 both claimed it, so retention deleted 2. The rack returned, and version 7, which had no pin, was acknowledged first.
Version 2's `commit.wait()` then returned, as did `pin(2, move=True)`, while `best` still named 1. That lasted until repair reached version 3: 0.12 s, or 3 s on a slow link.

## Cause

An [overtaken claim](../claims-on-pins.md) goes with its version. `awaits_racks` calls a deleted version saved once any later one is acknowledged, and no longer knows that it had a claim.

## Fix

Open. Two ways were weighed, and neither was built:

- A deleted version could wait while any later version that awaits racks has a claim. But a version that was acknowledged and deleted long before would then wait again in each outage.
- The claim could outlive its version, until the one that overtook it is decided. That is exact, and the next thing to try. It needs a bound, since a trainer may pin every step of a long outage.

Nobody has tried what happens if version 3 is then lost. The pin might stay on 1.

## Test

`a_deleted_version_is_acknowledged_only_once_its_pin_has_moved_on` in `crates/proto/tests/proto/catalog/racks.rs` is expected to fail.

## Cost

None.
