# A force let versions go that a hold or a moved pin in doubt had kept

## Found by

The documents admitted it.

## How it showed

A paused reader held version 2, and a pin was moved from 1 to 3. The survivor had logged both. After the force, retention deleted 2 and 3.

## Cause

The force dropped both entries. A move is also a removal, so it could not be applied.

## Fix

The force takes each hold that is still open at the end of the log, if its version keeps its number. A pin stays where it was, and the version that it may have moved to gets the pin `in-doubt.NUMBER.NAME`.
That goes for a publish's pin whose save is in doubt too. Parking that version was weighed, but `promote` would then make old weights the newest.

## Test

`test_a_hold_and_a_moved_pin_in_doubt_keep_their_versions`.

## Cost

An operator removes those pins, and releases a hold whose end the survivor missed.
