# TRL's best model was published under the last step

## Found by

A model, as a tester of what new users do.

## How it showed

With `load_best_model_at_end`, step 2's weights were committed as step 4, and a replica answered a demand for step 4 with them.

## Cause

The last save took `global_step`, after transformers had loaded the best checkpoint.

## Fix

From then until the next `train()`, every sync has that checkpoint's step, as a revert keeps its original's. The step comes from the folder's name, since `best_global_step` may be that of an evaluation which saved nothing.

## Test

`test_training_ends_with_the_trained_model_saved` in `python/tests/stacks/test_trl.py`.

## Cost

A run's last version may have a lower step than the one before it. While that step's first version is kept too, `step:N` asks for a number, as it does after a revert.
