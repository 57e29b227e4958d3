# A dead trainer's late opening fenced an import

## Found by

An independent tester of launches (a model).

## How it showed

A trainer that was cut off died as it opened. The link healed during an import, which failed as fenced.

## Cause

The guard against late openings compared them with the model's own group. An import's group stands by, so it wasn't that one.

## Fix

The guard compares with the newest of all the groups that the opening would end.

## Test

`an_opening_that_was_sent_before_an_import_began_does_not_fence_it` in `crates/cli/tests/scenarios/late_requests.rs`.

## Cost

None.
