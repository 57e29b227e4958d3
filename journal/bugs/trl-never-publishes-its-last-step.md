# TRL's last step was never published, and neither TRL nor verl waited for saving

## Found by

An independent tester who worked as a new user (a model). A developer (a model) found verl's part by reading.

## How it showed

After four steps the newest version had step 3, and its export differed from `save_model` in every tensor. After `load_best_model_at_end`, `evaluate()` generated with the last step's weights.

## Cause

TRL syncs only before it generates, and only for a new step. A sync waits only for its commit. `synced` never closed its publisher, and Ray ends verl's actors without their exit handlers.

## Fix

`train()` ends by publishing the model, unless the last sync has it, and waits until that version is saved. The next generation then syncs whatever its step.
The end waits for no engine, since a dead one would fail a complete training before `save_model`.

verl publishes its last step itself. Its `wait_for_weight_update` now waits for saving too. Both publish again if the last sync's version is lost.

## Test

`test_training_ends_with_the_trained_model_saved` in `python/tests/stacks/test_trl.py`, and `test_the_last_wait_syncs_again_if_its_version_is_lost` in `test_verl.py`.

## Cost

One more version in each run of TRL. verl makes the same call before each validation, which therefore waits for saving too.
