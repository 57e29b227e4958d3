# An export stops a trainer that just fits its quota

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The quota was exactly `retain` versions. An `export` to a slow bucket lasted for `retain` steps, and the trainer got `Full` with `over_quota`. The manual says that such a trainer can publish for ever, and that an export stops nothing.

## Cause

The quota counted every hold that was more than a lease. An export and a checkpoint's load hold their version for as long as they run, and for an hour if they fall silent.

## Fix

From feature level 2, what only such holds keep doesn't count, up to the size of the model's newest version. A first fix had no such bound, and [let a team fill the stores](silent-exports-let-a-team-fill-the-stores.md). Entries of level 1 keep their effect.

Giving the export a lease was the other way. A paused export could then lose its version to a publish that needs the room.

## Test

`a_hold_that_never_expires_counts_and_one_export_doesnt` in `crates/proto/tests/proto/catalog/quotas.rs`.

## Cost

A team can exceed its quota by one version of each model. Slow exports of two versions at once still stop a trainer that just fits. If such a process vanishes, that lasts for an hour, and its version doesn't yield to a publish.
