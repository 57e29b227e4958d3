# One bit in each copy of a delta lost all later versions

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

The two bits were in different chunks, where the guarantees said that the copies mend each other.

## Cause

A delta had one checksum, and one wrong length near its start hides all that follows.

## Fix

[Parity](../parity.md) mends each copy alone. Beyond that the blocks' checksums say which copy has each byte right, and
where neither is sure, up to 10 places are tried both ways.

## Test

`one_delta_that_is_damaged_twice_is_mended_wherever_the_damage_is`, in `crates/cli/tests/scenarios/chain_damage.rs`, and
the mutant `chain-deltas-never-pieced`.

## Cost

12 KiB more for each small delta, and one more request between stores.
