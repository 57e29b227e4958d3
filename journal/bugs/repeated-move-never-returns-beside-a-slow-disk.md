# A repeated move never returns beside a slow disk

## Found by

An independent tester of the fixes to pins (a model).

## How it showed

One of two stores needed 7.5 s to read the version back. Fifteen calls of `pin(move=True, timeout=4)` all timed out, although the pin was set.

## Cause

Once the name had moved, each call logged a new [claim](../claims-on-pins.md), for which the leader began the read-back again.

## Fix

A move to the version that has the pin logs no claim unless another version has one. It is then the same as a `pin` without `move`.

## Test

`repeating_a_move_that_was_made_starts_no_other` in `crates/proto/tests/proto/catalog/claims.rs`.

## Cost

None.
