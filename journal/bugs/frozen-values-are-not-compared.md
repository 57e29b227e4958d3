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

## Test

`test_a_subscriber_has_the_trainers_frozen_part_or_is_refused`, in `python/tests/torch_sync/test_frozen.py`, which is expected to fail.
