# An export stops a trainer that just fits its quota

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The quota was exactly `retain` versions. An `export` to a slow bucket lasted for `retain` steps, and the trainer got `Full` with `over_quota`. The manual says that such a trainer can publish for ever, and that an export stops nothing.

## Cause

The quota counted every hold that was more than a lease. An export and a checkpoint's load hold their version for as long as they run, and for an hour if they fall silent.

## Fix

From feature level 2 a quota counts only the holds that never expire. The others come and go with a read, as leases do. Entries of level 1 keep their effect.

Giving the export a lease was the other way. A paused export could then lose its version to a publish that needs the room.

## Test

`only_a_hold_that_never_expires_counts` in `crates/proto/tests/proto/catalog/quotas.rs`.

## Cost

A team can exceed its quota by the versions that it is exporting or loading, as by those that it reads. If such a process vanishes, that lasts for an hour, and its version doesn't yield to a publish.
