# `archive ls` showed stale pins

## Found by

An independent tester of the archive's fixes (a model).

## How it showed

After `unpin prod`, `pin bad` and `archive wait`, `archive ls` still showed `prod` on the newest version.

## Cause

Since [pins have a record of their own](../archived-pins.md), a manifest isn't written again when they change. `ls` read only manifests.

## Fix

`ls` shows the pins of each series' last record, unless a version's manifest is as new.

## Test

`a_listing_has_the_pins_that_changed_during_and_after_an_upload` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

`ls` reads one more object for each series.
