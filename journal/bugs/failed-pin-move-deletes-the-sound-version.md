# A pin's failed move deletes the sound version

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

Both copies of version 2 were damaged. Moving `prod` to it raised `Lost`, but the pin had moved, and retention had deleted version 1.

## Cause

The pin was logged first and checked afterwards, so that a `Timeout` wouldn't leave its version unkept. For a move, that order lets go of the other version.

## Fix

The name moves only after the version has been read back. The first fix logged the move only then, which [lost the version after a timeout](interrupted-pin-move-loses-its-version.md) and [undid later calls](earlier-pin-move-undoes-a-later-one.md). Now it is logged at once, as a [claim](../claims-on-pins.md).

Moving the pin back after `Lost` was the other way. It fails if the caller dies in between, and followers would have seen the bad version.

## Test

`test_a_pin_doesnt_move_to_a_version_that_is_beyond_repair` in `python/tests/faults/test_lost_versions.py`.

## Cost

One more log entry for a move by number. Rolling a pin back takes effect only after the read-back, as a revert does.
