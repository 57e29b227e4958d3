# A pin was lost after its series was deleted and the newest version removed

## Found by

An independent tester of the last fixes (a model).

## How it showed

One job published 1. A second published 2 and pinned 1 as `prod`, and a third only resumed. The first two series were deleted, and a fourth job
removed 2. The next job resumed 1 with no pin. With only the second series deleted, a pin that it had removed came back too.

## Cause

A record's inherited changes counted only for the series of the version that its job had resumed. The third and fourth jobs had resumed 2, so
nothing spoke for the deleted series once the version was 1.

## Fix

A record has its pins' whole [lineage](../archived-pins.md#a-record-speaks-for-its-lineage), and speaks for every version in that.

## Test

`a_deleted_series_pins_and_unpins_outlast_the_removal_of_its_version` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

A record has about 45 bytes for each earlier job that trained, up to 1,024 of them. A job that has resumed uploads a record even if there are no pins.
