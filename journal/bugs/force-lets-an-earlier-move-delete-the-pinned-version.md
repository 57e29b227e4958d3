# A force lets an earlier move delete the pinned version

## Found by

An independent tester of the fixes to pins (a model).

## How it showed

"prod" was on version 1. A mistaken move to 11 timed out, and the move back returned. The survivor had logged both, but knew only the first to be final. After the force "prod" went to 11, and version 1 was deleted.

## Cause

The force kept the first [claim](../claims-on-pins.md), and the new leader fulfilled it. No `in-doubt` pin kept version 1, since it had the pin at that moment. A survivor that was behind, a restored backup and a publish's `pin=` on an unsaved version had the same flaw.

## Fix

After a force or a restore no claim takes its name from another version. It gives its version the pin `in-doubt.NUMBER.NAME`, and a `pin` that still waits gets `Conflict`. A name that no version has is left to the one that was last given it.

Dropping only the claims that the entries in doubt end would have missed a survivor that never logged them.

## Test

`after_a_force_no_waiting_move_takes_a_pin_from_its_version` and `after_a_force_an_unsaved_version_gets_only_a_pin_that_is_free` in `crates/proto/tests/proto/catalog/claims.rs`.

## Cost

A move that was rightly waiting has to be repeated, and its `in-doubt` pin removed. That includes the last publishes of a trainer that moves a pin in each step.
