# A pin returns while no store with a copy is up

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

With one of two racks gone, or all stores, a pin of a saved version returned in 3 s. The manual says that a pin needs all copies of its version.

## Cause

Only a version's saving waited for its copies. [A pin's read-back](revert-is-acknowledged-on-a-flipped-copy.md) passed over a store that was down. Release 0.5 asked no store at all.

## Fix

As [with a slow disk](pin-ignores-damage-that-a-slow-disk-reports.md), the call waits for all copies, and also for them to be in different racks. No name moves to a version while some part of it has no sound copy on a store that is up.

## Test

`test_a_pin_waits_while_no_store_is_up` in `python/tests/faults/test_lost_versions.py`, and `test_with_a_store_down_a_pin_moves_and_its_call_waits_for_a_second_copy` in `test_pin_moves.py`.

## Cost

While one of two racks or of two stores is away, `pin` ends in `Timeout` with the pin set. With more stores it waits for repair.
