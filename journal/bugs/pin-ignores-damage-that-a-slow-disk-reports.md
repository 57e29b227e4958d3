# A pin doesn't wait for a slow disk, and so misses its damage

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

One store's disk was slow, and its copy damaged. `pin` returned, the other store lost its disk, and the pinned version was gone.

## Cause

[A pin's read-back](revert-is-acknowledged-on-a-flipped-copy.md) passed over a store that was down or had disk trouble.

## Fix

The call waits until every holder has confirmed its copy, and repair copies the version elsewhere if one is down or has disk trouble. [The name moves sooner](../claims-on-pins.md#stores-that-are-down), so one sick disk stops no rollback.

## Test

`test_a_pin_waits_for_a_slow_disk_with_a_damaged_file` in `python/tests/faults/test_lost_versions.py`.

## Cost

With no other store to copy to, `pin` waits for the sick one, and may end in `Timeout` with the pin set.
