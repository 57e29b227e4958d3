# Stores that were full of deleted versions' deltas refused every publish

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

Two stores with `--disk 72MiB` kept one version of a 64 MiB model. Steps of 2% filled them, and every publish failed for
good.

## Cause

Chains were compacted only every 32 deltas, and no further delta fitted.

## Fix

[Room is a reason to compact](../room.md), in the background and inside a write that doesn't fit.

## Test

`the_deltas_of_deleted_versions_make_way`, in `crates/cli/tests/scenarios/room.rs`, and the simulation with the mutant
`no-compaction-for-room`.

## Cost

A store with little room writes more bases. It [keeps room for one](compaction-overdraws-the-disk-budget.md) free within `--disk`.
