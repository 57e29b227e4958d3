# A pin's move that is interrupted loses its version

## Found by

An independent tester of the last fixes (a model).

## How it showed

With `retain=1` and reads slowed by 2 s, `reshard pin m 1 best --move --timeout 3` timed out. After two more publishes version 1 was gone, even when the name was new. The manual says that it is kept.

## Cause

[An earlier fix](failed-pin-move-deletes-the-sound-version.md) logged a move only after its read-back. Until then only a lease kept the version, and that ended with the call.

## Fix

The move is logged at once, as a [claim](../claims-on-pins.md) that keeps the version. The leader has it read back and moves the name, with or without the caller.

## Test

`test_a_move_that_times_out_keeps_its_version_and_is_made_later` in `python/tests/faults/test_pin_moves.py`, and `crates/proto/tests/proto/catalog/claims.rs`.

## Cost

Two new kinds of log entry and a new field in snapshots, at feature level 2. A move that has timed out may take effect much later, unless a later call changes that pin.
