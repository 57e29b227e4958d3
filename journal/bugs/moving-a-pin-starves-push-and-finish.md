# A moving pin kept `archive push` waiting

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

A pin moved faster than a manifest went up, and a push of the newest version timed out.

## Cause

The entry that noted the manifest made the version wait again at once, for the newer pins.

## Fix

A wait ends once the bucket has the pins from when it began.

[A record of pins](../archived-pins.md) has since replaced this code.

## Test

`a_push_ends_though_a_pin_moves_during_every_upload` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

An archive's status has two more fields.
