# A pin returns while no store with a copy is up

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

With one of two racks gone, or all stores, a pin of a saved version returned in 3 s. The manual says that a pin needs all copies of its version.

## Cause

Only a version's saving waits for its copies. [A pin's read-back](revert-is-acknowledged-on-a-flipped-copy.md) passes over a store that is down. Release 0.5 asked no store at all.

## Fix

Open, for the same reason as [with a slow disk](pin-ignores-damage-that-a-slow-disk-reports.md). Nothing was built.

## Test

`test_a_pin_waits_while_no_store_is_up` in `python/tests/faults/test_lost_versions.py` is expected to fail.

## Cost

None.
