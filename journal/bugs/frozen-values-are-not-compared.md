# Nothing compares a reader's frozen part with the trainer's

## Found by

[An independent check](../checking-the-fleet.md) (a model).

## How it showed

A trainer froze a BatchNorm with `requires_grad_(False)`, and left it in training mode. Its running mean moved, every publish passed, and a subscriber that named the newest version had the old mean.
The same follows for a reader that has another checkpoint, or that skipped the last version which had the part.

## Cause

A version says only which parts it leaves out. Whether a part changes is judged by `requires_grad` alone.

## Fix

A publisher now refuses frozen buffers that have changed since it was made, which ends only the first case. The others are open, and need a digest that doesn't depend on sharding, and an engine that has repacked the part can't compute it.

That was the second fix of one check, so the rule changed instead: a version has every tensor of its source, and `frozen` only says what the source may lack. Where the trainer has a value, the reader gets it.
Where it has none, there is nothing to differ from. All checks of gradients and buffers went, about 70 lines. The price is the part's room in the snapshot and in a first version.

## Test

`test_a_subscriber_gets_a_frozen_part_that_the_trainer_has`, in `python/tests/torch_sync/test_frozen.py`.
