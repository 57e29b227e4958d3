# Pins that were set after a force didn't reach the next job

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A force's survivor had missed four moves of `prod`. The operator then set `prod` and `eval`, and `archive wait` passed. The next job had `prod`
where the lost voters had left it, and no `eval`.

## Cause

A series' last record is the one with the most changes, and that count went back with the survivor's log.

## Fix

The first change of a pin after a force, or the first new version in the archive, raises the count into the era's band and records each pin as a new change.
Doing so at the force itself [erased archived pins](force-erases-archived-pins.md).

The count alone isn't enough. A job that had read a lost move would take the survivor's older change for replaced, and the next job would get neither.

## Test

`a_force_records_its_pins_above_the_changes_that_it_has_lost` in `crates/proto/tests/proto/archives.rs`.

## Cost

One record after each force. If the forced cluster changes any pin, and another job had changed one of its pins, a resume from a version from before the force needs `--id`.
