# Pinning by a pin that moves gave `NotFound`

## Found by

An independent tester of the catalog (a model).

## How it showed

`pin(model, "best", "release")` failed now and then while a trainer kept moving `best`, although that pin was never missing.

## Cause

Python and the command each turned the pin into a number, and pinned that in a second request. A move in between let retention delete
the version.

## Fix

Both now call `Store::pin_selected`. After a `NotFound` it looks the pin up again, and goes on if that names another version. So it
pins a version that the pin named at some moment of the call, as `revert` does.

## What was tried

A new kind of log entry would do it in one step. The loop gives the same promise with no change to the log.

## Test

`test_a_pin_that_keeps_moving_can_always_be_pinned`, in `python/tests/faults/test_changes.py`.

## Cost

None.
