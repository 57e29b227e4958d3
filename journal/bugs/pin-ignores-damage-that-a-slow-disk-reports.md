# A pin doesn't wait for a slow disk, and so misses its damage

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

One store's disk was slow, and its copy damaged. `pin` returned, the other store lost its disk, and the pinned version was gone.

## Cause

[A pin's read-back](revert-is-acknowledged-on-a-flipped-copy.md) passes over a store that is down or has disk trouble.

## Fix

Open, and nothing was built. Waiting would let one sick disk stop every pin, and with them each rollback. The pin should have repair copy the version elsewhere, as a wait for saving does. `status --check` fails meanwhile.

## Test

`test_a_pin_waits_for_a_slow_disk_with_a_damaged_file` in `python/tests/faults/test_lost_versions.py` is expected to fail.

## Cost

None.
