# A revert stopped the only trainer's saves

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A trainer loaded, and the model was then reverted to an earlier job's checkpoint. Each of its saves got `"launch_replaced"`.

## Cause

A first save searched the versions' `run` for another trainer, and a revert copies its source's.

## Fix

[The leader now judges a first save](first-save-of-a-woken-trainer.md) by the model's newest launch, which no revert changes.

## Test

`test_a_revert_neither_hides_a_trainer_nor_passes_for_one` in `python/tests/torch_sync/test_replaced.py`.

## Cost

None of its own.
