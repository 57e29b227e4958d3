# After `delete_adapter`, TRL's versions had PEFT's names

## Found by

An independent tester of the last fixes to TRL's connector (a model).

## How it showed

A model got an adapter from transformers' `add_adapter`, and lost it again. The next version had `q_proj.base_layer.weight`, and its export loaded with random weights there.

## Cause

It came with [looking at the adapters for each sync](trl-gathered-lora-ignores-the-adapters-state.md). Deleting the last adapter clears the flag that was read, and leaves PEFT's layers in the model.

## Fix

A sync merges if the model has any module of PEFT's.

## Test

`test_a_model_whose_last_adapter_is_deleted_is_its_base` in `python/tests/stacks/test_trl.py`.

## Cost

One walk over the modules for each sync.
