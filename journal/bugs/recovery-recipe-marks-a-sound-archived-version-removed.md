# The recipe for a lost majority marked a sound archived version as removed

## Found by

A tester of the operator's tools (a model).

## How it showed

The survivor of a force had been down during the last push. `status` called that version unreadable, the recipe's `rm` marked it as removed in the bucket, and the next job resumed an older one.

## Cause

Repair went by the survivor's list of archived versions, which lacked the last entry.

## Fix

[Repair looks in a stopped series](../repair-reads-every-series.md) for every version that it has reached. The version comes back, so the recipe never removes it. A job's restored copy had the same gap until its own upload, and is now taken from its original.

## Test

`after_a_force_repair_looks_for_a_version_that_only_the_lost_voters_knew_to_be_archived` in `crates/leader/tests/leader/archives.rs`.

## Cost

See the decision.
