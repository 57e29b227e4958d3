# A slow move of a pin undoes a later call

## Found by

An independent tester of the last fixes (a model).

## How it showed

While a move of `prod` to version 1 waited for slow disks, a `publish(pin="prod", move_pin=True)` or an `unpin` was acknowledged. Then the pin went to version 1, and retention could delete the published version.

## Cause

[An earlier fix](failed-pin-move-deletes-the-sound-version.md) logged the move after its read-back, whatever had happened to the pin by then.

## Fix

The move takes its place in the log at once, as a [claim](../claims-on-pins.md). A later call that takes effect ends it. The move's call then returns as if it had come just before that one.

## Test

`test_a_slow_move_doesnt_undo_a_later_call` in `python/tests/faults/test_pin_moves.py`, and `crates/proto/tests/proto/catalog/claims.rs`.

## Cost

None beyond [that of the claim](interrupted-pin-move-loses-its-version.md#cost).
