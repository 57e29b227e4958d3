# A pin's failed move deletes the sound version

## Found by

An independent tester of the fixes for pins and room (a model).

## How it showed

Both copies of version 2 were damaged. Moving `prod` to it raised `Lost`, but the pin had moved, and retention had deleted version 1.

## Cause

The pin was logged first and checked afterwards, so that a `Timeout` wouldn't leave its version unkept. For a move, that order lets go of the other version.

## Fix

A move to a saved version takes a lease, has the version read back, and is logged only then. A new pin, or a move to an unsaved version, is logged first as before.

Moving the pin back after `Lost` was the other way. It fails if the caller dies in between, and followers would have seen the bad version.

## Test

`test_a_pin_doesnt_move_to_a_version_that_is_beyond_repair` in `python/tests/faults/test_lost_versions.py`.

## Cost

Two more log entries for a move by number. Rolling a pin back takes effect only after the read-back, as a revert does. A move that times out by then doesn't keep its version.
