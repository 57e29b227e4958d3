# Naming three racks stopped the rolling restart

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The voters shared a rack. From the first host of the third rack on, `status --check-restart` failed for ever, and the remaining hosts never restarted.

## Cause

The advice to move a voter counted as an obstacle to a restart. No wait ends it, and no restart of one node makes it worse. [An earlier fix](naming-two-racks-hangs-the-restart.md) had only narrowed when it is given.

## Fix

It is a problem for `status --check` alone.

## Test

`the_status_names_a_rack_with_most_voters_if_there_are_three_racks` in `crates/proto/tests/proto/racks.rs`.

## Cost

None.
