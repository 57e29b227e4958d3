# Removing a revert called its original lost

## Found by

An independent tester of the fixes to saving and retention (a model).

## How it showed

With one of two racks down, a revert to version 2 was removed. The writer's wait for version 2 raised `Lost`, though that version was saved and read exactly.

## Cause

Since versions wait for a second rack, a revert can be lost. It shares its original's publish, and writers know their losses by the publish.

## Fix

A revert's loss names no writer's publish. Comparing the numbers in the client too would have left released clients wrong.

## Test

`the_loss_of_a_revert_is_not_its_originals` in `crates/proto/tests/proto/catalog/racks.rs`.

The simulation's judge still held that a committed revert never fails, which seed 21 with racks once broke. It now accepts `Lost` if the error names a revert with those contents that it has seen lost.

## Cost

None.
