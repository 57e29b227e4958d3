# A first save was not fenced around an upgrade

## Found by

An independent tester of the trainers' and engines' fixes (a model).

## How it showed

A trainer loaded and was paused. Its successor began to save before `upgrade --finish`. The woken trainer moved `last` from 500 to 101, and after a finish the live one got `"launch_replaced"`.

## Cause

[The leader's check](first-save-of-a-woken-trainer.md) had replaced a search of the versions. But the catalog notes no launch before the finish, and later only those that begin.

## Fix

A store whose first look is before the finish notes the latest version, and who saved the newest checkpoint. If the catalog knows no trainer at its first save, it goes by the saver of the newest checkpoint since then. A revert doesn't count, and a removal can't bring an older saver to light.
Before the finish a client now remembers the launch that it continues. Otherwise each save of a dying trainer would look like a new trainer's, and refuse the live one.

One rule in the catalog for this and for [reopening](replaced-launch-reopens-after-finish.md) was rejected. A look before the finish can't ask the catalog for the owner, so an owner that is worked out afterwards could be a dead trainer of which the live one never heard.

**Left open at first:** a woken trainer's later saves are [still not fenced](woken-trainer-from-before-finish-takes-the-model-back.md) then. Nor is a first save that is paused between its search and its opening, or whose successor's checkpoints are all gone.

## Closed

[Claims](../claim-then-load.md) replaced the fix above. The catalog checks every save's claim as it opens the group, and no trainer runs on through an upgrade. The search of the versions is gone, with its false refusal.

## Test

`python/tests/torch_sync/test_replaced.py`.

## Cost of the first fix

Such a look asks about versions until it finds a checkpoint. After it, a restore of another trainer's checkpoint, or the commit of another's first save, counts as a successor, and the trainer must load again.
