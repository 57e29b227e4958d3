# A part that was trained passed for frozen

## Found by

[An independent check](../checking-the-fleet.md) (a model).

## How it showed

With `merge_lora=True`, a LoRA inside a `frozen` module was trained and never published. A dict or a generator could also have a trained parameter left out.

## Cause

The check looked only at a module's parameters, and only at those that had a published name.

## Fix

It also looks at the LoRA layers that are merged into a frozen weight, and at the values of a dict or a generator. A detached tensor still can't tell.

The check is gone now, since [a part that the trainer has is always published](frozen-values-are-not-compared.md).

## Test

`test_a_lora_that_is_merged_into_a_frozen_part_reaches_the_subscriber` and `test_a_subscriber_gets_a_frozen_part_that_the_trainer_has`, in `python/tests/torch_sync/test_frozen.py`.
