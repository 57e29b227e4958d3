# A rolling restart piled all chains onto a few stores

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

The guide's rolling restart, under a trainer with steps of 2%, filled some stores for good.

## Cause

A writer hands a chain to another store whenever a holder fails to answer, and nothing moved it back.

## Fix

The leader [levels](../levelling.md) the stores, and moves chains back first. A store takes another chain only if it keeps
room for the deltas of its own.

## Test

`stores_level_out_after_a_rolling_restart_and_take_in_a_new_one`, in `crates/cli/tests/scenarios/room.rs`, and the
simulation with the mutant `sim-stores-stay-uneven`.

## Cost

Copying in the background after each restart. Where room is scarce, `status --check` waits for it.
