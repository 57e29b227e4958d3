# A replaced launch opened again after an upgrade's finish

## Found by

An independent tester of the trainers' and engines' fixes (a model).

## How it showed

The successor had committed four versions before `upgrade --finish`. The woken trainer moved `latest` from step 500 to 101, and the two then published in turn.
It took a successor that opens a writer for each version, or more than 256 groups that had ended meanwhile, on any model.

## Cause

[The earlier fix](woken-trainer-from-before-finish-takes-the-model-back.md) counted commits by group, and admits a launch whose groups the catalog has forgotten.

## Fix

The leader adds up the commits of each later launch's groups.

**Left open at first:** the forgotten launch. After a forced majority, a live trainer whose groups were lost looks the same, and refusing both would lock that one out. It ends with the model's next new launch.

## Closed

[Claims](../claim-then-load.md) replaced the fix above. Where no owner is known, every carried claim is refused, so forgotten groups no longer matter. A live trainer must start again after a force.

## Test

`crates/leader/tests/leader/catalog/owners.rs`.

## Cost of the first fix

None.
